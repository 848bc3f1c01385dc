# A chat template with 100 terms in a sum raised a SyntaxError

**Found by** a tester, a model, from reading.

**How it showed.** Loading such a template raised Python's `SyntaxError`, which no caller expects. So did 30 nested loops and a stray `{% break %}`. 0.2.0 compiled sums of up to 198 terms, so a roster that it stored could have stopped loading.

**Cause.** Jinja compiles to Python, which allows 200 nested brackets. [The bound on values](stop-20-template-time.md) put a second pair around each `+`.

**Fix.** The sandbox bounds `+` and `%` itself, with one pair. What Python cannot compile is refused with "the chat template does not compile" and the reason.

**Test.** `test_a_long_sum_that_an_earlier_release_stored_still_renders` and `test_a_template_that_python_cannot_compile_is_refused` in `tests/domain/test_template.py`. Both failed without the fix.

**Cost.** Two limits stay below those of 0.2.0: 98 filters in one chain, for 197, and about 200 terms in a sum of nothing but constants, for 491.

**Tried and dropped.** Nothing else was tried.

**A constant that raises.** A tester, a model, got 500 for `{{ {[1]: 2}[0] }}`, since compiling works it out. Any error in compiling is now a refusal. That case of `test_a_template_that_python_cannot_compile_is_refused` failed without the fix.
