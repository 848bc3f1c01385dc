# What is made from a model is as guarded as the model (LEAK-97)

**Problem.** A model that tested the release ran `worker check` on a PiSSA adapter whose base lay in a folder of mode 700. That left a file of residuals which every account could read. With the adapter it gave 14 of 14 adapted matrices.

**Cause.** The file took the modes of the base's files, and ignored the folders above them. [LEAK-25's fix](bugs/models/leak-25-guarded-folders.md) for `quantize` looked at one folder only, and `train` and `distil` at none.

**Rule.** One function, `guard_like`, walks from each source file up to the root, through links. If any step keeps others out, what is made does too. Residuals, quantized models, tuned drafters and stand-ins on a firm's own base all pass through it. Each load applies it to residuals that exist already, so those of the last release are closed.

| Option | Why not |
| --- | --- |
| Always mode 600 | Root often checks a folder that the worker's own account then loads. The worker would find residuals that it cannot read, and stop |
| Copy the group's bits as they are | The new file may have another group, and under an access list those bits are only a mask |
| Write residuals only for an adapter with a seat | A load cannot know that, and the file would still have to be guarded |
| Refuse to load if an old file cannot be closed | That closes it to nobody, and pauses the consortium. The load logs an error |

A folder that is above both the source and the result does not count, as it guards both.

**Limits.** A model that was quantized earlier does not name its source, so the changelog asks its owner to look. A public base in a private cache gives a private result.

**Tests.** `tests/models/test_guarding.py`. Access lists were not run.
