# STOP-20: a chat template had no limit on its work

**Found by** the project's own notes.

**How it showed.** It was not seen on a real template. In a test, nested loops, a doubling macro and huge powers ran for as long as they liked.

**Cause.** Only the output was bounded.

**Fix.** Loops, macros, `*` and `**` draw on a budget of 300,000 steps, plus two for each pair of messages. Steps are counted, not seconds, so the same messages always fare the same.

**Test.** `tests/domain/test_template.py`. The four runaway templates were not stopped without the fix.

A template that doubled a string was at first not stopped. Now no operator, filter or call may give a value over four times as long as the template may write. The doubling case was an expected failure before that, and four more ways to double were added. All five failed without the bound, and each alone without the check of its own operation.

**Cost.** One more call for each such operation. A value is measured once it is made, so a single call that is written to exhaust memory, such as a huge `center`, still can. Only the operator can adopt a template.

**Tried and dropped.** A process of its own for each rendering would bound everything, at the cost of a start for each request.
