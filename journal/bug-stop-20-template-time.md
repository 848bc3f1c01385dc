# STOP-20: a chat template had no limit on its work

**Found by** the project's own notes.

**How it showed.** It was not seen on a real template. In a test, nested loops, a doubling macro and huge powers ran for as long as they liked.

**Cause.** Only the output was bounded.

**Fix.** Loops, macros, `*` and `**` draw on a budget of 300,000 steps, plus two for each pair of messages. Steps are counted, not seconds, so the same messages always fare the same.

**Test.** `tests/domain/test_template.py`. The four runaway templates were not stopped without the fix.

**Cost.** A template that is written to exhaust memory, by doubling a string, is still not stopped. Only the operator can adopt one. That case of `test_a_template_that_works_without_writing_is_stopped` is an expected failure.

**Tried and dropped.** A process of its own for each rendering would bound everything, at the cost of a start for each request.
