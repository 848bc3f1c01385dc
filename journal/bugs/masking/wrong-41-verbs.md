# WRONG-41: masking took an unlisted verb into a name

**Found by** two testers (models).

**How it showed.** Below a deed that named Quillon Widgets Ltd, "Ban Quillon from subcontracting" went as "[Party 3] from subcontracting". "A Most Favoured Nation clause" lost its subject. And the figure in "two hundred and fifty thousand dollars (250,000)" stayed readable.

**Cause.** Each passage was judged alone, so only a list could show a first word to be a verb.

**Fix.** A passage now also reports a name without its first word, if that opens a sentence, is a verb in the dictionary, and no other verb follows the name. That reading wins if the rest is a party which the earlier text, the matter or a source names. Common words between "a" and "clause" or "provision" are no name, and a figure in brackets belongs to the amount before it.

"Mark Marlowe to sign" has the same shape, so the model is asked about the first word in a frame of its own. I tried six frames on the dictionary's verbs among 44 given names and 45 verbs, all chosen by me (a model).

| Frame | Names taken for verbs | Verbs taken for names |
| --- | --- | --- |
| The word alone | 4 | 2 |
| "X ," | 5 | 4 |
| **"Ask X ."** | 3 | 4 |
| "X is here ." | 1 | 6, among them Ban |
| "X it ." | 22 | 0 |
| "X and I" | 17 | 0 |

On the held-out contracts and instructions no fewer names were hidden: 122 of 122, and 141 of 142. Intact instructions stayed at 95 of 100, and the contracts' needless words fell from 33 to 30.

**Tests.** `tests/gateway/masking/test_verbs.py`.

**Cost and limits.** A given name such as Skip stays readable if it opens a sentence with no verb, before a known party's name. A verb such as Evict, or one that comes before the party is first named, is still hidden. The preview shows that, and releasing the chip frees only the verb.
