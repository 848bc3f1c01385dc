# A backup of a damaged store overwrote the only good copy

**Found by** the operator tester, a model.

**How it showed.** One page of PostgreSQL's table of tokens was zeroed, or one bit flipped in a SQLite store. The next backup exited with 0 and replaced the file that had the text.

**Cause.** Before it replaced a file, a backup compared ids and counts, and never what they stood for.

**Fix.** `store/texts.py` compares each session's request and tokens with the file's, position by position. Unless a restore or move came between, it compares provenance too. It [always](loss-new-rosters-unchecked-after-a-restore.md) compares rosters and tokenizers. On a difference the file stays, unless its own digest shows that it is the damaged one. With or without an earlier file, a backup whose pages do not add up to a session's count exits with 1.

**Test.** `tests/store/test_damaged_texts.py`. Two of its tests hold that a sound store is not refused.

**Cost.** Replacing a backup reads every text of both files: 1.6 s for 10,000 sessions on a loaded machine. A wrong bit in a session that the file lacks is not noticed, since the store keeps no checksum. Nor is damage to rows that may rightly change or go, such as terms, precedents and settings' values.

**Tried and dropped.** Considered and not built: refusing to write any backup of a damaged store, which would leave no way to save the rest; and comparing bytes, since a restored store writes the same tokens in other segments and from other servers.

**A gap.** Another tester, a model, blanked a page of open sessions whose tokens filled no page yet. Their texts were then merely shorter, which was allowed for the sake of restored stores. In the same store that is now damage too. `test_a_store_that_lost_a_short_open_text_replaces_no_sound_backup` failed without it.

**Two backups that cross.** With two staged stalls, a tester, a model, had the backup with the older moment finish last under the later date. It was rightly refused, but said that the store may be damaged. Such a refusal now begins by saying that another backup was written meanwhile. `test_a_backup_that_another_has_crossed_says_to_run_it_again` holds that.
