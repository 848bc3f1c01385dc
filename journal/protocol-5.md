# Protocol 5

It is one change, with no code for older peers: probes that go in the next batch, coarse lists, and only changes downwards.

## Late probes

[WRONG-35](bug-wrong-35-probes.md) gave each pass a probe in a call of its own. The probe now goes at the end of the next pass's batch, which also begins after the work that it vouches for.
