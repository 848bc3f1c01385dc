# A Hide missed a term without its ampersand, and short plurals

**Found by** a tester of the clients, a model. The plurals were a lead.

**How it showed.** With `bath & body` hidden, the firms got `bath_body.docx`, `bath-body.pdf` and `bathbody`. Hiding `ruby` or `lily` left `rubies` and `lilies`.

**Cause.** An ampersand was only read as `and`. The plural in -ies was made only from five letters on.

**Fix.** A term is also sought without its ampersands, and has that plural from three letters on. `term_key` is unchanged, so stored terms keep their keys, and the form without & gets a placeholder of its own.

**Test.** The new cases of `test_her_term_is_hidden_however_it_is_spelled`, and `test_a_found_name_is_hidden_without_its_ampersand_unless_it_is_short`, in `tests/gateway/masking/test_hiding.py`. Six failed before.

**Cost.** A few more needless placeholders, such as `at T` for AT&T.

**Tried and dropped.** With the real vocabulary, the first version hid the end of `3rd` for R&D, and that of `depositories` for Tory. So two joined letters count only in a path, and a short term's plural does not count inside just any word.
