# WRONG-84: the end of an added sentence confirmed a change

**Found by** a tester, a model, who attacked [WRONG-82's fix](wrong-82-abbreviations.md) on a real cluster.

**How it showed.** A stopped revision had added "The Landlord shall pay interest at 5%; it accrues from day to day." Her sentence for the Tenant was struck. So it was with a colon, a wrapped line and "p.a. (".

**Cause.** The words after such a mark counted as a later sentence that was repeated word for word.

**Fix.** Words confirm a change before them only if they follow a full stop, question mark or exclamation mark, and do not start in lower case.

**Test.** `test_the_end_of_an_added_sentence_confirms_no_change`.

**Cost.** In a list whose items end in semicolons, a stopped revision tracks no change until the next sentence. Its words are quoted instead.
