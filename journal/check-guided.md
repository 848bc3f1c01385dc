# A check of guided output

A model that wrote none of it tried [guided output](guided-output.md) as its users would. It installed the package into a fresh environment, and ran three stand-in firms of unequal weight.
Its schemas were 25 from Zod 4, 20 from Pydantic, and about 9,000 random ones in drafts 4 to 2020-12. Each fix below has a test that failed without it, in `test_guided_masking.py` or `test_dialects.py`.

## Leaks

**Names among JSON's escapes were not detected.** Tools' descriptions, arguments and results are JSON, and matching read escapes, but detection did not.
Of ten names that were all found in plain text, three went to the firms whole after a `\n`, as in `\nSiemens`. Three more lost only pieces to placeholders, as in `Zo\u00eb [Party 1]`. The other four were hidden as "nPeter Vanderlyn", and would have been put back so.
Now a text with escapes is searched both as it is and as it reads. Reading alone would lose the t of `C:\thomas`. A result's `\u00eb` also becomes its letter, or that spelling would come back in the next call.

**A schema's numbers were not masked.** `{"const": 12345678}` went out beside a Hide of that number. No placeholder can stand in a number, so it is refused, and a later Hide takes it back. Bounds are matched but not searched, since Zod gives every integer bounds of 16 digits.

**A pattern's source was masked, and not what it spells.** `[Aa][Cc][Mm][Ee]` and `z(o|ou)rblat` passed. Meanwhile Zod's dates, date-times and UUIDs were all refused under masking, because `[02468][048]` was taken for an account number.
Now the words that it spells are searched, and its source is only matched. Parsing it would see through more, but could take a gateway's time without bound. A tool's description leaves out a pattern that stands beside a format, which had the same false names.

## Wrong answers

**A bad word that was taken for a name was not enforced.** Under masking "Witnesseth", "Microsoft" and "Ltd" became placeholders, and the models could write the words themselves. So could they under `not`, or as a further key.
The firms cannot avoid what they cannot see, so such a word is now refused by name, and an object with a hidden key gets no others.
A bad word *inside* a name that is put back stays. Forbidding that placeholder would tell the firms a part of the name, and would make a model name the wrong party. Refusing would stop a house style against "will" at the first Will Smith.

**A continuation finished a bad word.** With "shall not" forbidden, "The Licensee shall" went on with " not be used". The compiler is now given the rest of each word that the prompt has begun. That is usually none, so the cache still serves.

**Patterns followed JavaScript, and most users check in Python.** `^\w\W\w$` gave "0号p", and `[[:alpha:]]+` gave "l]]]". A text now has to match in both dialects, or under `not` in neither, and a POSIX class is refused.
Python's exact letters have 700 ranges, so `\W` gives up the signs that lie among them. `\D{1,100}` now takes 1.5 s to compile, where it took 0.5 s.

**`""` passed as shorter than no characters**, under `not`, `oneOf` or `if` with a `minLength` of 0. Random schemas found that and one difference of dialects in 109,000 texts of 3,978 that compiled. After the fixes they found nothing in 57,000 texts of 2,001.

## What held

- 43 sessions of six kinds ran through the deaths of the coordinator and a server, at temperatures 0 to 2, with `top_p`, penalties, masking and all three reconstructions. All equalled the reference. Twelve were audited and verified.
- After a backup and a restore all 43 read the same, and three more audits verified.
- A server that came back with `guided_entries = 0` failed the open session at its 179th token, with none added. New ones got `guided_refused`.
- After a deletion the schema's words were only in SQLite's log, as a prompt's are.
- Schemas of 25,000 values or 15,000 properties were refused after 10 s, and other requests waited at most 0.06 s meanwhile.
- With room for 12 sessions and 10 more in the queue, 60 calls of `openai`'s `parse` at once, half of them masked, got 44 typed objects and 16 refusals with 429.

## The slowest 1% under a schema

The author's pair of runs had 14.9 with a schema and 20.4 without. But other work kept the machine 95% busy in the first, and 60% in the second. We repeated its command, on the same four cores (measured, one run each):

| Schema | Seed | Machine busy | Tokens/s in all | Median | Slowest 1% |
| --- | --- | --- | --- | --- | --- |
| Yes | 11 | 50% | 2,748 | 30.1 | 22.2 |
| No | 11 | 96% | 1,756 | 19.9 | 15.6 |
| Yes | 12 | 99% | 1,454 | 15.1 | 10.0 |
| No | 12 | 98% | 1,739 | 19.2 | 16.0 |
| Yes | 13 | 98% | 2,034 | 22.3 | 14.2 |
| No | 13 | 96% | 1,888 | 20.8 | 16.2 |

So that gap was at least mostly the machine's: with the loads the other way round, it turns round. On a starved machine a schema still seems to lose, and the time goes to waiting for the coordinator, which works out sets of tokens in its own loop.
Nothing was changed. Whether the floor is met needs a pair of runs on a quiet machine.

## What is left

- A pattern such as `[ -~]{9000}` has a new state for every character, so each node costs a walk over the vocabulary. One session of 400 tokens took the coordinator 1.05 to 1.4 s, where a plain one took 0.4 s.
  Beside eight of them a plain session wrote 53 tokens/s, and 169 beside eight plain ones (one run, passes of 2 ms or less, a busy machine). Nothing charges their user for that.
- `jsonschema` finds 160015050.01 no multiple of 0.01, since it divides floats. The text is right.
- Pydantic asks more than its schema says of a `Decimal`, a `NaiveDatetime` and an `HttpUrl`, and refused texts that fit.
- Zod's own formats, such as `e164`, and Pydantic's `uuid4` and sets of free strings are refused by name. Zod's hostname is too large under masking.
- The page does not offer bad words.
