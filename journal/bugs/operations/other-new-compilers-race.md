# `enbanc compile` could leave a kernel to be compiled again

**Found by.** a CI run, in `test_the_nodes_need_no_further_kernel`.

**How it showed.** After `enbanc compile`, a node's start compiled `pinning._keep` for one more signature.

**Cause.** `enbanc compile` runs several compilers at once, and more than one compiles `_keep`. Numba keeps one index for all of a function's signatures, which it reads, extends and writes back with no lock. Of two compilers that did so together, one lost its entry. This is inferred from the run's output; the new test forces that order and shows the same loss.

**Fix.** Each signature, on each kind of processor, has an index of its own, so there is nothing to share.

**Test.** `test_two_compilers_that_save_a_kernel_at_once_keep_both_of_its_signatures`, which fails without the fix.

**Cost.** One more small file for each signature.

**Tried and failed.** A lock was considered and not tried: a frozen compiler would hold it against every other node of the machine.
