# A back end that keeps its rows

**The problem.** The documented interface took every whole row through one Python thread: 144 µs a position at 128,256 tokens, against a budget of 60.
A back end could override `score`, but that read the bans from its own vocabulary. So the wrapper for a roster with other bans could not call it, and fell back to whole rows in silence.

| Option | Outcome |
| --- | --- |
| A shallow copy of the model with another vocabulary | Not built. A back end that rebinds an attribute would then have two diverging caches |
| Bans in each `Batch` | Not built. Every kernel that takes a batch would change, for something constant in a roster |
| `select(batch, banned)`, which `score` calls and wrappers forward | Chosen, `bed3dfb` |

The check asks 18 positions under 24 draws of the settings, half of them with the likeliest tokens banned, and compares entries and cut-offs with those drawn from the back end's own rows.
It catches back ends that keep their own bans, drop a penalty or lower a cut-off by 1%.

States needed no new mechanism. The prefix cache only ever took their length, cut them short and copied them, so those three are now the contract.
But the check compared them as arrays, and the wrapper that keeps caches within their budget bypassed `export` and `absorb`. Both were changed.
No accelerator was at hand, so no real back end has used any of this.
