# `k` 1 with `top_p` all but stopped every firm

**Found by.** The core tester, a model.

**How it showed.** Beside 100 such sessions another lawyer had one token a second.

**Cause.** A follow-up that names a token makes the worker list its whole row. Under `top_p` that row is out of order, and it was put in order by an insertion sort.

**Fix.** A merge sort, which passes over runs that are in order already.

**Test.** `test_a_whole_row_costs_little_more_when_top_p_has_put_it_out_of_order`. Without the fix it measured 257 ms against 0.7.

**Cost.** Nothing.
