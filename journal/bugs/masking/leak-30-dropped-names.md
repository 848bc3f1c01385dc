# LEAK-30: sessions passed on partial copies

**Found by** a tester (a model), in five ways.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An unmasked step ended its ancestors' Hides | It referred to none of their scopes | Every session refers to all its sources' scopes, and passes their names on |
| A third turn missed its matter's name | Names were read only for the direct sources' matters | They are read for every scope |
| A list of prompts sent a short form | Each was masked alone | All are searched before any is masked |
| A deletion meanwhile lost a redraft's names | Only names that were new at the read were written | Every name that was used is written |
| The 802nd name was forgotten | Rows past 2,000 were dropped, and a person took three | Nothing is dropped. A request that would pass 10,000 names is refused |

Storing only full names was considered. But a name's short forms depend on the kind that it is found as, so a later text could have uncovered one.

**Tests.** The first five of `tests/store/test_hidden_names.py`.

`tests/gateway/masking/test_histories.py` covers LEAK-26 to LEAK-30 together. It plays three seeded histories of 50 requests on a cluster, and reads what a firm's server receives. On 988ffa1c that server got 40 phrases that had to be hidden. It now gets none, nor did it in one run of 20 further seeds. The test's first failure on the new code was its own: it took two lines with no matter to share a Hide.

**Cost.** A matter with 10,000 names refuses new ones, and each remembered name is sought in every prompt. In one run on a busy machine, a short request took 0.2 s in a matter of 1,000 companies and 3.1 s in one of 10,000.
