# The scripts of bugs that were fixed before 0.4.0

Models' scripts for those bugs were run again at `acca3bbc`. Of 143, 140 said that their bug was gone, and none showed it.

| Script that could not run | Why |
| --- | --- |
| LOSS-9's | Its gateway did not start in time on a loaded machine. Run again, it passed |
| One of OTHER-1's four | It cuts the store between a request's choices, which are now saved in one write |
| OTHER-11's on tracked changes | Its models never repeat a sentence or end a text, so its stopped revision now has no change to track. Over ten times the tokens did not help. `test_a_revision_is_saved_with_tracked_changes` covers the bug |
