# The bugs' records

[Those of 0.4.0](#found-in-040-and-since) are listed last. Each other file records one cause of a bug that was found before 0.3.0: how it showed, the fix, its test and its cost. The testers were models.
A number in a file's name ranks the bug among those of its kind that were known in 0.2.0, worst first. A bug with several causes has several files.
Each lies in the folder of the area whose tests guard it: [admission](admission), [api](api), [batches](batches), [coordinators](coordinators), [masking](masking), [models](models), [operations](operations), [page-and-documents](page-and-documents), [replicated-store](replicated-store), [servers](servers), [sign-in](sign-in), [store](store).

The records describe 0.3.0, and so do the words "open" and "partly fixed" in them. Later designs replaced many of their fixes:

| Bugs about | Are now prevented by |
| --- | --- |
| The order of a Hide and a release | [choice-versions](../choice-versions.md) |
| A Hide that a deletion ended, or that missed a related draft | [lasting-hides](../lasting-hides.md) |
| Sign-in and the next person at a browser | [fresh-logins](../fresh-logins.md), as far as they can be |
| Styles and tags in Markdown | [markdown-subset](../markdown-subset.md) |
| Blank pages and lost rows | [inventory](../inventory.md) and [archive](../archive.md) |
| Servers that drain, hang or disagree | [server-states](../server-states.md) |

## Losses

- [One lost disk during a rewind lost confirmed data](replicated-store/loss-1-rewind.md)
- [A deposed primary retook the leader key](replicated-store/loss-2-leader-key.md)
- [Timeline numbers were reused](replicated-store/loss-3-timelines.md)
- [The scheduled backup overwrote the only good one](store/loss-4-backup-of-an-empty-store.md)
- [A backup replaced the only copy of a setting, term or precedent](store/loss-4-settings-terms-and-precedents.md)
- [A late write brought a deleted session back](api/loss-5-late-write.md)
- [Promoting an asynchronous standby of your own PostgreSQL lost commits](store/loss-6-asynchronous-standby.md)
- [A subscriber acknowledged in a standby's place, and a new one stopped everybody](store/loss-6-subscriber.md)
- [A damaged page won an election and spread](replicated-store/loss-7-blank-page.md)
- [A restore cut short a session that had finished](store/loss-8-restore-and-retired-roster.md)
- [A backup was not one moment](store/loss-9-backup-is-one-moment.md)
- [A damaged backup restored without complaint](store/loss-10-backup-digest.md)
- [One damaged record ended a coordinator at every start](coordinators/loss-10-coordinator.md)
- [One damaged record killed every gateway](api/loss-10-gateway-bad-record.md)
- [`--removals` took a stale file as current](store/loss-11-stale-removals.md)
- [A full backup given as `--removals` missed a cancellation](store/loss-12-missed-cancellation.md)
- [A restore had no owner, and changed its target before checking it](store/loss-13-two-restores.md)
- [A move that ended between its last two writes left both stores closed](store/loss-14-commit-point.md)
- [A term's key did not fit PostgreSQL's index](store/loss-14-long-term.md)
- [A move that could not finish left both stores closed](store/loss-14-stranded-move.md)
- [Of two roster changes at once, one was lost](api/loss-15-roster-changes.md)
- [A relative `store` followed the working folder](operations/loss-16-relative-store.md)
- [A restart after a failover was taken for damage](replicated-store/loss-17-foreign-history.md)
- [A copy never fitted on a disk that was 75% full](replicated-store/loss-18-no-room.md)
- [A former primary that returned late idled for 300 s](replicated-store/loss-19-late-return.md)
- [No backup could be taken from a full disk](store/loss-20-backup-of-a-full-disk.md)
- [A refused restore had migrated its target](store/loss-21-refused-restore.md)
- [An interrupted import left keys that nobody saw](api/loss-22-interrupted-import.md)
- [A backup of a damaged store overwrote the only good copy](store/loss-new-backup-of-a-damaged-store.md)
- [Times and totals could not tell whether a backup held something that the store lacked](store/loss-new-backups-compare-content.md)
- [A blank sector of `pg_xact` won an election](replicated-store/loss-new-blank-outcomes.md)
- [A restored store replaced the only backup with all of a cancelled text](store/loss-new-cancelled-text.md)
- [A full disk was taken for damage](replicated-store/loss-new-full-disk-taken-for-damage.md)
- [A damaged standby forgot at a restart that the other disks were old](replicated-store/loss-new-hold-forgotten.md)
- [After failovers, a sound node looked for its log under the wrong timeline](replicated-store/loss-new-log-of-wrong-timeline.md)
- [A moved file could be moved again, and could lack its installation's id](store/loss-new-move-identity.md)
- [Two kinds of damage got round the check of `pg_xact`](replicated-store/loss-new-outcomes-unchecked.md)
- [Through PgBouncer the tables went to `public`](store/loss-new-pooler.md)
- [A sound node was condemned for log that it had rightly recycled](replicated-store/loss-new-recycled-log-condemned.md)
- [A return to an earlier roster left nothing that a backup could miss](store/loss-new-return-to-a-roster.md)
- [The first backup after a restore or move compared no roster or tokenizer](store/loss-new-rosters-unchecked-after-a-restore.md)
- [A file of log that was cut short passed for a missing one](replicated-store/loss-new-short-log.md)
- [Two names for one SQLite file took different locks](store/loss-new-sqlite-symlink.md)
- [Suspected losses on a store node's machine](replicated-store/loss-new-store-machines.md)
- [A restore undid a retention period that 0.2.0 had set](store/loss-new-unmarked-retention.md)
- [One wrong bit in the seal ended the check of `pg_xact`](replicated-store/loss-new-wrong-seal.md)

## Wrong answers

- [A model that was overwritten while served was blended under its old fingerprint](models/wrong-1-overwritten-model.md)
- [A server that had contradicted its twin was still blended](coordinators/wrong-2-disputed-servers.md)
- [A masked session had two texts](masking/wrong-3-two-texts.md)
- [A cancelled response looked complete to Vercel's AI SDK](api/wrong-4-cancelled-response.md)
- [A continuation revealed names that she had removed](masking/wrong-5-unused-placeholders.md)
- [Two models that score differently had one fingerprint](models/wrong-6-fingerprint.md)
- [A prompt that was tidied twice differed from the reference](api/wrong-7-tidied-twice.md)
- [The previous release started on a newer store](operations/wrong-8-going-back.md)
- [A fraction that was inserted and then deleted left its brackets](page-and-documents/wrong-9-deleted-fraction.md)
- [A tracked insertion in a Word equation vanished](page-and-documents/wrong-9-insertion-in-equation.md)
- [A drop cap split its word](page-and-documents/wrong-10-drop-cap.md)
- [A visible table row was left out](page-and-documents/wrong-10-hidden-row-mark.md)
- [A list that restyles a level was numbered from 0](page-and-documents/wrong-10-list-override.md)
- [The differences from LibreOffice](page-and-documents/wrong-10-yardstick.md)
- [Markdown with embedded HTML was misread in five ways](page-and-documents/wrong-11-embedded-html.md)
- [Markdown moved clause numbers, and kept a struck-out word](page-and-documents/wrong-11-markdown.md)
- [Model text was credited to the lawyer](page-and-documents/wrong-12-opening-credited.md)
- [One request had two rosters](api/wrong-13-one-roster.md)
- [After the upgrade, a repeated `roll-out` went back to the old model](operations/wrong-14-former-fingerprint.md)
- [A second `roll-out` went back to the old model](api/wrong-14-repeated-roll-out.md)
- [`up` with new weights seated a removed firm](operations/wrong-14-up-with-new-weights.md)
- [An audit said `model_not_served` of a model that was served](coordinators/wrong-15-audit-panel.md)
- [Sessions failed because the server that could serve them was away](coordinators/wrong-16-absent-server.md)
- [A session failed on a tie that the rule decides](coordinators/wrong-17-ties.md)
- [A session that waited for a silent firm showed `running`](coordinators/wrong-18-hidden-pause.md)
- [History repeated sessions after a move or restore](store/wrong-19-history-after-a-move.md)
- [A search missed words, and matched a template's](api/wrong-19-search.md)
- [A separator that the tokenizer cannot spell was dropped](api/wrong-20-separator.md)
- [Markdown with badly nested HTML lost visible words, and kept unseen ones](page-and-documents/wrong-new-badly-nested-html.md)
- [In a store outage, only one coordinator knew of a dispute](coordinators/wrong-new-dispute-in-an-outage.md)
- [A coordinator that could not read the store committed tokens of a disputed server](coordinators/wrong-new-dispute-unheard.md)
- [A response with no text vanished from its conversation](api/wrong-new-empty-reply.md)
- [An evaluation was called refused while the willing server restarted](coordinators/wrong-new-evaluation-refused-by-absence.md)
- [Struck-out text left false spaces](page-and-documents/wrong-new-gap-for-struck-text.md)
- [A page of history skipped sessions after a second restore](store/wrong-new-history-after-two-restores.md)
- [History missed a matter whose label had spaces around it](api/wrong-new-history-label-spaces.md)
- [After a change of roster, a hung firm goes unnamed for the new one](coordinators/wrong-new-hung-firm-unnamed-for-new-roster.md)
- [An import that was run again gave every lawyer two accounts](api/wrong-new-import-run-again.md)
- [Masking took a revision's instruction for names](masking/wrong-new-instruction-masked.md)
- [A session failed although a twin with a lower cap could have written it](coordinators/wrong-new-lesser-twin-not-tried.md)
- [A Markdown blank took other text with it](page-and-documents/wrong-new-markdown-blanks.md)
- [A prompt's own Party 1 could come back as a name](masking/wrong-new-own-label-in-other-spacing.md)
- [A hung firm went unnamed while another coordinator's session awaited room](coordinators/wrong-new-pause-hidden-by-waiting-room.md)
- [A valid plain `k` got 400 while a server restarted](api/wrong-new-plain-k-during-a-restart.md)
- [A published file did not match its own upload](page-and-documents/wrong-new-published-file-does-not-match.md)
- [An earlier start passed for the newly masked text](page-and-documents/wrong-new-replay-passes-for-masked.md)
- [A search matched a layout's words](api/wrong-new-search-reads-layout.md)
- [Clause numbers went back after "Set numbering value"](page-and-documents/wrong-new-set-numbering-value.md)
- [A new roster hid a firm's silence for two more seconds](coordinators/wrong-new-silence-restarts-with-a-roster.md)
- [The status says that others get answers from a hung firm that they ask nothing](operations/wrong-new-status-believes-idle-coordinators.md)
- [Style rules dropped visible text, and animations were slow](page-and-documents/wrong-new-style-rules-drop-text.md)
- [With two coordinators cut off from different firms, all sessions named the same one](api/wrong-new-two-cuts-name-one-firm.md)
- [`--published` ignored a wrong or withdrawn id](api/wrong-new-unknown-published-id.md)
- [A white space joined two words](page-and-documents/wrong-new-unseen-space.md)
- [A model that always hung was never silent](servers/wrong-new-expected-hang.md)

## Leaks

- [The record of removals held clients' names](store/leak-1-removals-record.md)
- [Keys were checked and written in two steps](api/leak-2-key-outlives-revocation.md)
- [Hiding one term unhid another](page-and-documents/leak-3-page-folds-terms.md)
- [Hiding a second spelling unhid the first](masking/leak-3-second-spelling.md)
- [The preview showed a name as hidden, and it was sent](masking/leak-4-stale-preview.md)
- [A release that she could not see reached another matter](page-and-documents/leak-4-unseen-release.md)
- [During an outage he typed his key and got her account](sign-in/leak-5-outage-form.md)
- [A colleague entered her account through the provider's cookie](sign-in/leak-5-provider-not-asked.md)
- [A crash lost a matter's hidden term](operations/leak-6-choices-with-session.md)
- [An older release overruled a later Hide](masking/leak-7-older-release.md)
- [Only one of two referred responses stayed masked](masking/leak-8-referred-responses.md)
- [A stolen kit could not be revoked before the first roster](operations/leak-9-revoke-before-roster.md)
- [`ca revoke` with another authority's folder said "Revoked"](operations/leak-10-other-authority.md)
- [Of several revocations at once, some were lost](operations/leak-10-revocations-at-once.md)
- [One start of a stale coordinator turned `ca revoke` round](operations/leak-10-stale-coordinator.md)
- [A revoked key acted through a waiting request](api/leak-11-revoked-key-acts.md)
- [Each spelling of a label had its own terms](store/leak-12-labels.md)
- [Names outlived deletion through a restore, or a stopped backup](store/leak-13-restore-and-stopped-backup.md)
- [Two deletions at once left a matter's names](store/leak-13-two-deletions.md)
- [White on white was still read inside a shaded cell](page-and-documents/leak-14-nearest-ground.md)
- [White text in a styled table was sent to the firms](page-and-documents/leak-14-white-text-in-table.md)
- [Part of a link or of a wrapped email stayed readable](masking/leak-15-links-and-emails.md)
- [An audit got a fresh reserve](servers/leak-16-audit-reserve.md)
- [A backdated token lets a colleague in (partly fixed)](sign-in/leak-backdated-token.md)
- [A detected address that ran into the next message was sent in clear](masking/leak-new-address-across-messages.md)
- ["Three alternatives" repeated a release over a later Hide](page-and-documents/leak-new-alternatives-repeat-a-release.md)
- [A Hide missed a term without its ampersand, and short plurals](masking/leak-new-ampersand-and-short-plurals.md)
- ["Try another seed" repeated a release over a later Hide](page-and-documents/leak-new-another-seed-repeats-a-release.md)
- [A restore erased the terms of a matter that got its key during the backup](store/leak-new-backup-misses-a-matters-key.md)
- [A step of the clock let a tab that she had left keep her key](sign-in/leak-new-clock-step-keeps-a-key.md)
- [A refused release lived on in drafts and backups](operations/leak-new-copied-release.md)
- [Your own PostgreSQL was reached without a check of who answered](store/leak-new-database-tls.md)
- [A store node with an expired certificate followed no revocations](replicated-store/leak-new-expired-store-node.md)
- [A continuation sent a name that its parent's matter had found](masking/leak-new-found-in-parents-matter.md)
- [A name that the parent's matter had found was sent by the second continuation](masking/leak-new-found-name-in-second-continuation.md)
- [A gateway's wrong clock let a release take back a later Hide](operations/leak-new-gateway-clocks.md)
- [A half-renewed identity folder kept an old revocation list](store/leak-new-half-renewed-folder.md)
- [A release that waited at a frozen gateway took back a later Hide](api/leak-new-held-up-release.md)
- [A slow answer from a fast store dated a Hide too early](masking/leak-new-hide-dated-early.md)
- [LangChain's old output format passes masked text back without its id](api/leak-new-langchain-drops-ids.md)
- [The path of a link with no scheme, or with capitals, was sent](masking/leak-new-links-without-scheme.md)
- [A link took in the name below it, and the matter forgot that name](masking/leak-new-name-below-a-link.md)
- [Releasing a Hide from 0.2.0 took back those of other matters](store/leak-new-old-hides-share-a-stamp.md)
- [A masked response's output, passed back as input, was sent unmasked](masking/leak-new-output-passed-back.md)
- [An upgrade step left redacted text published](models/leak-new-precedent-published-twice.md)
- [Half of a range of amounts was sent](masking/leak-new-range-of-amounts.md)
- [A redaction in a text box was read](page-and-documents/leak-new-redaction-in-opaque-box.md)
- [Redacted words, and others that no reader sees, were sent](page-and-documents/leak-new-redactions.md)
- [A release took back a Hide that was not yet saved](operations/leak-new-release-of-unsaved-hide.md)
- [A repeated release undid a Hide that came between its attempts](api/leak-new-repeated-release.md)
- [The page sent a prompt that she had taken back](page-and-documents/leak-new-repeated-start.md)
- [After the upgrade, a restore forgot a Hide that was older than the backup](store/leak-new-restore-forgets-an-old-hide.md)
- [A restore forgot terms that were hidden before the time that it printed](store/leak-new-restore-misdates-terms.md)
- [An authority from a backup said "Revoked", and the firm served on](operations/leak-new-restored-authority.md)
- [A revoked store node stayed primary](replicated-store/leak-new-revoked-store-primary.md)
- [A name that one continuation hid was sent by the next](masking/leak-new-second-continuation.md)
- [A short hidden term, or the rest of a link, stayed readable](masking/leak-new-short-terms-and-marks.md)
- [Asking for TLS turned the check of the server off](store/leak-new-ssl-true.md)
- [A step of the store's clock let a repeated release take back a later Hide](masking/leak-new-store-clock-steps.md)
- [Real Markdown tags were taken for blanks](page-and-documents/leak-new-tags-taken-for-blanks.md)
- [Transparent text was read, and white text that an effect shows was dropped](page-and-documents/leak-new-transparent-text.md)
- [A refused release stayed if she deleted its session](store/leak-new-undoing-a-release.md)
- [Undoing a refused release missed a draft that had copied it, or brought back deleted terms](store/leak-new-undone-release.md)
- [A colleague could finish her half-done sign-in](sign-in/leak-new-unfinished-sign-in.md)
- [An unrelated style rule let a Markdown redaction through](page-and-documents/leak-new-unrelated-style-rule.md)
- [A link that wrapped in a precedent was sent in part](page-and-documents/leak-new-wrapped-link-in-precedent.md)
- [The end of a wrapped or very long link was sent](masking/leak-new-wrapped-links.md)

## Stops

- [An outage made a worker drop the roster's model](servers/stop-1-model-dropped.md)
- [A long run of accents froze a gateway](api/stop-2-long-run-of-accents.md)
- [Repeating prompts jammed every coordinator](coordinators/stop-3-repeating-prompts.md)
- [`k` 1 with `top_p` all but stopped every firm](models/stop-3-whole-rows.md)
- [Each coordinator ran a big session "alone" at the same server](servers/stop-4-big-sessions-not-alone.md)
- [A crashed coordinator's caches were not counted](servers/stop-4-orphaned-caches.md)
- [A change of roster doubled a server's budget](coordinators/stop-4-roster-change.md)
- [Sessions stood still when a busy firm lost a server](coordinators/stop-5-copies.md)
- [Two abandoned previews held everybody's masking](masking/stop-6-abandoned-previews.md)
- [References exhausted a gateway's memory](api/stop-6-item-references.md)
- [Abandoned redlines stopped everybody's masking and exports](page-and-documents/stop-6-long-redline.md)
- [One slow Word file held up everybody's uploads](api/stop-6-slow-upload.md)
- [Behind the shipped nginx file, faults of one gateway reached everybody](operations/stop-7-nginx.md)
- [Network cuts used up your own PostgreSQL's connections](store/stop-8-dead-connections.md)
- [After a new authority no worker started](operations/stop-9-new-authority.md)
- [An expired coordinator ignored its renewal](operations/stop-9-renewal-after-expiry.md)
- [A bad entry in `models` killed a serving worker](operations/stop-10-bad-entry-in-models.md)
- [A folder that does not load stopped a worker from restarting](servers/stop-10-restart.md)
- [A cut-off gateway kept its completions waiting](api/stop-11-cut-off-gateway.md)
- [Servers that hung held sessions, or went unnoticed](coordinators/stop-12-hung-servers.md)
- [A draining gateway cancelled its requests when the coordinator crashed](api/stop-13-drain.md)
- [Under `lockstep`, losing an idle server hung every later session](coordinators/stop-14-lockstep.md)
- [A gateway exited at its limit of open files](api/stop-15-file-limit.md)
- [`up` never finished starting once its admin key was revoked](operations/stop-16-up-revoked-key.md)
- [`evaluate --model` kept every passage](models/stop-17-evaluate-memory.md)
- [Threads that shared a client never tried the healthy gateway](api/stop-18-shared-client.md)
- [A steady reader was cut off](api/stop-18-steady-reader.md)
- [Two tabs of alternatives hung the site](page-and-documents/stop-19-browser-connections.md)
- [A refused choice jammed the form](page-and-documents/stop-19-jammed-form.md)
- [Two requests overfilled a matter, and a long link could not be released](masking/stop-19-overfilled-matter.md)
- [A full database kept out healthy coordinators](store/stop-20-connections.md)
- [An overloaded machine collapsed the cluster](coordinators/stop-20-overload.md)
- [A chat template had no limit on its work](api/stop-20-template-time.md)
- [After the clock stepped back, Firefox refused every sign-in](sign-in/stop-firefox-clock-step.md)
- [Firefox held no reload in an outage (open)](page-and-documents/stop-firefox-reload-in-an-outage.md)
- [Her own login is refused if it seems older than her press (open)](sign-in/stop-login-dated-before-the-press.md)
- [A backup hung under `flock` of its folder](store/stop-new-backup-under-flock.md)
- [After a new authority, the first revocation stopped every backup](store/stop-new-backups-after-a-new-authority.md)
- [One bad page on the primary made every copy fail](coordinators/stop-new-bad-page-stops-copies.md)
- [A request with `n` 128 exhausted a gateway's memory, or held its loop](api/stop-new-choices-drawn-up.md)
- [One user's cold `uniform` sessions jammed every coordinator](models/stop-new-cold-uniform.md)
- [A refused command migrated the store under the last release's nodes](operations/stop-new-command-migrates.md)
- [Commits slowed, and then stopped, on a distant store](store/stop-new-commits-on-a-distant-store.md)
- [A sound standby was restarted for holding up its own replay](replicated-store/stop-new-conflicts-taken-for-crashes.md)
- [One cut-off coordinator had every new session refused](coordinators/stop-new-cut-off-coordinator-refuses-everybody.md)
- [One faulty server got all its twins unseated](servers/stop-new-dispute-unseats-all.md)
- [A server did not finish draining beside a slower twin](coordinators/stop-new-endless-drain.md)
- [A coordinator with a wrong clock used up a firm's kit](coordinators/stop-new-enrolment-by-wrong-clock.md)
- [An evaluation failed at one bad server although its twin was sound](coordinators/stop-new-evaluation-at-a-bad-server.md)
- [A session that one server omitted stayed at a hung twin](coordinators/stop-new-evicted-to-a-hung-server.md)
- [Damage that stopped replay waited for replay to end](replicated-store/stop-new-finding-waits-for-ever.md)
- [A standby with a bad page kept a half-working primary in office](replicated-store/stop-new-flawed-standby.md)
- [A folder added to `models` took a serving firm out](servers/stop-new-folder-takes-a-firm-out.md)
- [A signal to a back end's forked helper stopped the worker](servers/stop-new-forked-helper.md)
- [Gateways that asked for room kept a coordinator out of a crowded PostgreSQL](store/stop-new-gateways-ask-for-room.md)
- [One request during the name model's copy broke masking until a restart](masking/stop-new-half-copied-name-model.md)
- [An old roster with a hung firm took its room back again and again](coordinators/stop-new-hung-lone-server.md)
- [The manual installed an upgrade over the serving release](page-and-documents/stop-new-install-over-the-running.md)
- [A second `join` dropped the coordinators that the firm had added](models/stop-new-join-drops-coordinators.md)
- [A copy or a rewind went unchecked if its source sealed again meanwhile](replicated-store/stop-new-later-seal-unchecked.md)
- [A leaving server takes itself for alone while its twin is in a long pass](coordinators/stop-new-leaver-thinks-it-is-alone.md)
- [A revocation list from a wrong clock would have shut every client out of the store](store/stop-new-list-by-a-wrong-clock.md)
- [Replay cancelled a standby's reading of the log, and each try began again](replicated-store/stop-new-log-reading-restarts.md)
- [A copy with a bad page in the `postgres` database was condemned again and again](replicated-store/stop-new-login-database-copied-unverified.md)
- [A chat template with 100 terms in a sum raised a SyntaxError](api/stop-new-long-sum-in-a-template.md)
- [A worker that got SIGTERM under load sometimes never exited](servers/stop-new-lost-cancellation.md)
- [Matching a file with many published precedents could fail or stall](page-and-documents/stop-new-many-published-precedents.md)
- [One long masked span swelled a text, and its export the gateway](masking/stop-new-masked-span-swells.md)
- [A killed move that root ran kept the service from its store](store/stop-new-move-by-root.md)
- [One user's negative penalties cut another lawyer to a tenth](coordinators/stop-new-negative-penalties.md)
- [A freeze during the page check later kept every node from rejoining](replicated-store/stop-new-page-check-rests.md)
- [A second restore stopped the records of removals](store/stop-new-records-after-a-second-restore.md)
- [Sessions stayed at a hung server although a sound twin disclosed enough](coordinators/stop-new-referred-to-a-hung-server.md)
- [Behind a TCP relay, network cuts still used up your own PostgreSQL's connections](store/stop-new-relay-holds-connections.md)
- [One coordinator's wrong date locked every firm out](operations/stop-new-renewal-by-wrong-clock.md)
- [A restore or move over a thin link never finished](store/stop-new-restore-on-a-thin-link.md)
- [Each stream of a response kept its whole session](masking/stop-new-resumed-responses-keep-terms.md)
- [A rewind spread a wrong bit of `pg_xact`](replicated-store/stop-new-rewind-spreads-outcome.md)
- [The search for a primary could end silently](store/stop-new-search-for-the-primary-ends.md)
- [A damaged sequence or index passed the page check](replicated-store/stop-new-sequences-unchecked.md)
- [A returning gateway was shut out of an idle database](store/stop-new-shut-out-gateway.md)
- [A slow recovery stopped the store while a node was away](replicated-store/stop-new-slow-recovery-examined.md)
- [A sound store node was judged damaged after a clean stop](replicated-store/stop-new-sound-outcomes-condemned.md)
- [Sessions that were still running when a test ended, and a late commit](coordinators/stop-new-still-running.md)
- [A store node could outlive SIGTERM](replicated-store/stop-new-store-node-outlives-sigterm.md)
- [Each stream kept its own copy of its matter's terms](api/stop-new-streams-keep-terms.md)
- [A worker whose model hung did not exit on SIGTERM](servers/stop-new-stuck-thread.md)
- [A power cut amid many subtransactions left the store down](replicated-store/stop-new-subtransactions.md)
- [Thousands of sessions with `k` 1 could outgrow a mirror](coordinators/stop-new-too-many-nodes.md)
- [A half-copied `crl.pem` cut a gateway off at the next failover](store/stop-new-torn-identity-file.md)
- [A standby could not follow a primary that had restarted with a torn record](replicated-store/stop-new-torn-record-after-a-restart.md)
- [A request could wait twice as long for a stalled store](api/stop-new-twice-the-patience.md)
- [Slow sign-ins in two tabs ended each other's longer wait](sign-in/stop-new-two-slow-tabs.md)
- [A seal that the disk could not read kept a node out for good](replicated-store/stop-new-unreadable-seal.md)
- [An upgrade step revoked a serving firm](models/stop-new-upgrade-revokes-a-firm.md)
- [A standby that crashed just after a vacuum was taken for damaged](replicated-store/stop-new-vacuum-condemned.md)
- [A provider's button that reloads its page cannot return her (open)](sign-in/stop-providers-button-reloads.md)
- [A slow sign-in was refused for ever](sign-in/stop-slow-sign-in-never-ends.md)
- [Sessions went back and forth as slow](coordinators/stop-new-idle-heir-seems-well.md)
- [An heir held back a session that was under way](coordinators/stop-new-heir-holds-back.md)

## Others

- [A refused request left sessions](api/other-1-refused-request.md)
- [A drain did not wait for a request that was still starting](api/other-2-drain-counts-requests.md)
- [A retry that spelt out a default got 422](api/other-3-defaults.md)
- [The page lost her typing or her file](sign-in/other-4-lost-typing.md)
- [The page called a success a failure](page-and-documents/other-5-unknown-outcomes.md)
- [`/ready` gave 200 while no session could start](api/other-6-ready.md)
- [The status did not name a frozen coordinator](operations/other-7-frozen-coordinator.md)
- [The status missed a gateway's expiring certificate](operations/other-7-gateway-certificates.md)
- [Two revocations at once removed the last admin key](masking/other-8-last-admin-key.md)
- [Ctrl-C in `generate` left the session writing](api/other-9-ctrl-c.md)
- [A listed site could not list or delete sessions](api/other-10-cors.md)
- [`join` printed FAIL and exited with 0](models/other-11-join-exit-code.md)
- [`--revise --docx` saved no tracked changes](api/other-11-tracked-changes.md)
- [A long table was refused as too long](page-and-documents/other-12-long-table.md)
- [A Word file within both limits was refused as too long](page-and-documents/other-12-many-runs.md)
- [A full disk tore the disclosure record](servers/other-13-torn-record.md)
- [The page's smaller faults](page-and-documents/other-14-small-page-faults.md)
- [The documents disagreed with each other](operations/other-15-documents.md)
- [Fault tests that had been loosened](coordinators/other-16-loosened-tests.md)
- [`enbanc up` could hang for good on SIGTERM](operations/other-16-up-ignores-sigterm.md)
- [Ctrl-C said "no session was started" of one that was being written](api/other-new-abandoned-retry.md)
- [The page said "Nothing more was sent" of a draft that it had just started](page-and-documents/other-new-alternative-called-unsent.md)
- [The client forgot that a start might have gone through](api/other-new-client-forgets-unknown-outcome.md)
- [`enbanc compile` could leave a kernel to be compiled again](operations/other-new-compilers-race.md)
- [A second `join` can list a coordinator twice](servers/other-new-coordinator-listed-twice.md)
- [Discard did not break off a start](page-and-documents/other-new-discard-during-a-start.md)
- [SIGTERM to a firm's more generous server bounced sessions between it and its twin (open)](coordinators/other-new-drain-bounces-sessions.md)
- [A request got 500 in a failover of the store](store/other-new-dropped-inside-the-driver.md)
- [An idempotency key outside Latin-1 raised `UnicodeEncodeError` in the client](api/other-new-idempotency-key.md)
- [A relative `identity=` followed the working folder, and a former authority's list filled the log](operations/other-new-identity-folders.md)
- [Two leads at the coordinator that were no bugs, and a lax test](store/other-new-leads-at-the-coordinator.md)
- [Her list missed a start that landed late](page-and-documents/other-new-list-misses-a-late-start.md)
- [A long search in Chinese got an error that was not JSON](operations/other-new-long-search.md)
- [A moved store on a read-only disk was called damaged](store/other-new-moved-file-read-only.md)
- [No alert fires for a full store while no session is open](store/other-new-no-alert-for-idle-full-store.md)
- [A test once found the store's primary starting up](replicated-store/other-new-primary-starting-up.md)
- [A refusal between two presses let the second make another draft](page-and-documents/other-new-refusal-doubles-a-draft.md)
- [Undoing a refused release undid her repeat of it, or missed it](store/other-new-release-rows.md)
- [A reload in an outage signed the tab out](page-and-documents/other-new-reload-in-an-outage.md)
- [A removed, silent firm muted two alerts](models/other-new-removed-firm-mutes-alerts.md)
- [A renewed gateway lost sight of the store's nodes](replicated-store/other-new-renewed-gateway-status.md)
- [A replay by ids can meet a stop string that the session did not](store/other-new-replay-meets-a-stop-at-the-seam.md)
- [Two tests of the replicated store failed on an overloaded machine](replicated-store/other-new-replica-tests-under-overload.md)
- [A restore undid `status --forget` and `--trust`](store/other-new-restore-undoes-forget.md)
- [A body that asked for masking was given an unmasked session](masking/other-new-retry-drops-mask-false.md)
- [A retry that spelt out its date, or a continuation's `mask`, got 422](api/other-new-retry-spells-out-more.md)
- [The same mask in every turn used up the limit on inherited terms](masking/other-new-same-mask-each-turn.md)
- [A second reload before the scripts have run signs her out (open)](sign-in/other-new-second-reload.md)
- [Two gateways could seal a short block of the search index](store/other-new-short-search-block.md)
- [SmolLM2's tokens differed from `apply_chat_template`](models/other-new-smollm-digits.md)
- [SQLite's child logged a traceback when its node was killed](store/other-new-sqlite-child-traceback.md)
- [The form said that she "did not send" text that had started](page-and-documents/other-new-started-text-called-unsent.md)
- [A test of the page raced the page's own reload](page-and-documents/other-new-test-races-a-sign-out.md)
- [More browser tests raced the page](page-and-documents/other-new-tests-race-the-page.md)
- [A release is undone after more than 32 Hides of one term](masking/other-new-thirty-two-stamps.md)
- [`enbanc status --trust` printed the state from before the trust](coordinators/other-new-trust-prints-old-state.md)
- [An unknown `before` gave an empty last page](api/other-new-unknown-before.md)
- [A Hide spilled into another matter](masking/other-new-unused-hides-spill.md)
- [A disclosure record that the worker may only write stayed empty](servers/other-new-write-only-record.md)

## Found in 0.4.0 and since

[The known issues](../../docs/known-issues.md) say which are still open.

- [LOSS-25: a node's proof outlived its PostgreSQL](replicated-store/loss-25-own-recovery.md)
- [LOSS-26: a standby voted with log that it could not replay](replicated-store/loss-26-unreplayable-vote.md)
- [LOSS-27: a standby that reconnected counted twice](replicated-store/loss-27-counted-twice.md)
- [LOSS-28: an unreadable record of members founded a second store](replicated-store/loss-28-unreadable-members.md)
- [LOSS-29: the last copy of rows or commits was given up unasked](replicated-store/loss-29-last-copies.md)
- [LOSS-30: installed as the manual says, nobody could restore](operations/loss-30-deployed-restore.md)
- [LOSS-31: a late upload or a 404 cut the off-site log](replicated-store/loss-31-late-upload.md)
- [LOSS-32: the status was clean though a restore would fail](replicated-store/loss-32-clean-status.md)
- [LOSS-33: a wrong date erased the history, and three days were two](replicated-store/loss-33-wrong-date.md)
- [LOSS-34: a store confirmed what it could never ship, and no archive was verified](replicated-store/loss-34-unshipped-and-unverified.md)
- [LOSS-35: a backup overwrote the only copy of lost rows](store/loss-35-backup-replaces-only-copy.md)
- [LOSS-36: a backup gave a damaged store a new identity](store/loss-36-new-identity.md)
- [LOSS-37: a blank page of SQLite changed committed tokens](store/loss-37-checksums.md)
- [LOSS-38: one bad bit in SQLite's log silently undid commits](store/loss-38-lost-commits.md)
- [LOSS-39: a restore cut short or erased a batch's sessions](store/loss-39-restored-batches.md)
- [LOSS-40: a deletion, or a large paste, took her typing](page-and-documents/loss-40-deleted-typing.md)
- [LOSS-41: a takeover failed lines that had started](batches/loss-41-started-lines.md)
- [LOSS-42: a backup gave a damaged value a new checksum](store/loss-42-laundered-values.md)
- [LOSS-43: backups dropped a revocation that only the inventory held](store/loss-43-missed-revocation.md)
- [LOSS-44: on your own PostgreSQL, one standby confirmed for two](store/loss-44-own-standby-counted-twice.md)
- [LOSS-45: a restore from a node's folder dropped the log that its archive lacked](replicated-store/loss-45-nodes-own-log.md)
- [LOSS-46: a repair deleted a damaged row before it had a copy](store/loss-46-repair-deletes-first.md)
- [LOSS-47: a primary handed a bad block of its log on](replicated-store/loss-47-bad-block-spreads.md)
- [LOSS-54: a damaged history of timelines spoiled an archive unseen](replicated-store/loss-54-rotten-history.md)
- [LOSS-55: two timelines had one number and one fork](replicated-store/loss-55-twin-timelines.md)
- [LOSS-56: old disks that the off-site archive had stopped took writes after a failover](replicated-store/loss-56-stopped-store-resumes.md)
- [LOSS-57: a blank page of the primary's catalogue took every node's rows (partly open)](replicated-store/loss-57-reused-catalogue-page.md)
- [LOSS-48: a backup dropped the sound text of a session whose row was lost](store/loss-48-text-of-lost-row.md)
- [LOSS-49: a bad block of log was archived, and the status stayed clean](replicated-store/loss-49-bad-block-archived.md)
- [LOSS-50: the upgrade condemned a sound file that ends in NULs](store/loss-50-upgrade-condemns-nuls.md)
- [LOSS-51: a backup that lacked a file passed the listing](replicated-store/loss-51-missing-bundle.md)
- [LOSS-52: a restore from a node's folder took a bad block for the end](replicated-store/loss-52-bad-block-in-own-log.md)
- [LOSS-53: an expiring result file erased its drafts and their Hides](batches/loss-53-expiring-results.md)
- [WRONG-30: `restore --at` named a moment that it had not reached](replicated-store/wrong-30-moment-not-reached.md)
- [WRONG-31: with a trigger lost, a deleted file could be downloaded](store/wrong-31-lost-triggers.md)
- [WRONG-32: a write-off left an empty result file, or a file's text](store/wrong-32-write-offs.md)
- [WRONG-33: `store check` made a missing store and called it whole](store/wrong-33-missing-store.md)
- [WRONG-34: parked states came back in the wrong form](servers/wrong-34-parked-form.md)
- [WRONG-35: a server that went wrong was never probed again](servers/wrong-35-probes.md)
- [WRONG-36: a bad cache spread to the twin](models/wrong-36-state-digests.md)
- [WRONG-37: state beyond float16 was clipped and served](models/wrong-37-clipped-state.md)
- [WRONG-38: an adapter's EOS was banned, and its base was swapped](models/wrong-38-eos-and-base.md)
- [WRONG-39: after an upgrade, a roll-out seated the old folder](coordinators/wrong-39-former-fingerprints.md)
- [WRONG-40: a message's text could open a turn](models/wrong-40-forged-turns.md)
- [WRONG-41: masking took an unlisted verb into a name](masking/wrong-41-verbs.md)
- [WRONG-42: a stopped revision doubled text](page-and-documents/wrong-42-doubled-revision.md)
- [WRONG-43: some made-up placeholders got no warning](page-and-documents/wrong-43-unnoticed-placeholders.md)
- [WRONG-44: `enbanc batch` sent the wrong cells and lines](batches/wrong-44-prompt-files.md)
- [WRONG-45: a line spanned rosters, and a restored line changed its text](batches/wrong-45-one-roster-a-line.md)
- [WRONG-46: a cancelled request passed for a success](api/wrong-46-failure-under-200.md)
- [WRONG-47: two requests shared a session](api/wrong-47-one-holder.md)
- [WRONG-48: a saved request got 503](api/wrong-48-refused-though-written.md)
- [WRONG-49: the status was clean beside a dead gateway, a half-connected server or a hung twin](operations/wrong-49-expected-nodes.md)
- [WRONG-50: the alerts disagreed with the status](operations/wrong-50-one-list.md)
- [WRONG-51: audits made a sound firm silent](operations/wrong-51-audits.md)
- [WRONG-52: the slower twin's answers were never compared](coordinators/wrong-52-late-twins.md)
- [WRONG-53: a conversation's answer was exported as a revision](page-and-documents/wrong-53-conversation-as-revision.md)
- [WRONG-54: an answer cut in its headers passed for an empty one](batches/wrong-54-cut-headers.md)
- [WRONG-55: the record of a store that had lost keys was useless](store/wrong-55-record-without-keys.md)
- [WRONG-56: two machines served under one number](coordinators/wrong-56-server-numbers.md)
- [WRONG-57: a chat's release lasted one turn](masking/wrong-57-release-in-a-chat.md)
- [WRONG-58: a precedent's wrong states outlived the dispute](servers/wrong-58-published-states.md)
- [WRONG-59: two more sheets sent their column of clients](batches/wrong-59-more-sheets.md)
- [WRONG-60: states left for a twin before their probe](servers/wrong-60-idle-parcels.md)
- [WRONG-61: a retrial clears a process that is wrong only in batches](coordinators/wrong-61-retrials.md)
- [WRONG-65: adapters whose scores follow the processor were seated](models/wrong-65-unportable-adapters.md)
- [WRONG-70: a twin kept the states of a server that failed its probes](servers/wrong-70-states-of-an-unsound-twin.md)
- [WRONG-73: a twin that was away during a dispute kept the faulty server's states](coordinators/wrong-73-missed-dispute.md)
- [WRONG-75: a faulty process loaded a failed model again, and its wrong scores were pinned](servers/wrong-75-reloaded-spare.md)
- [WRONG-76: twins took a convicted server's states again](servers/wrong-76-states-of-the-accused.md)
- [WRONG-79: a faulty server could end without telling its twins](servers/wrong-79-silent-exits.md)
- [WRONG-80: scores made from a convicted server's states outlived the dispute](coordinators/wrong-80-scores-from-a-twins-states.md)
- [WRONG-81: a twin that heard late passed a convicted server's states on](servers/wrong-81-states-passed-on.md)
- [WRONG-62: a stop after an added sentence dropped others](page-and-documents/wrong-62-added-sentence.md)
- [WRONG-71: a stopped revision doubled or dropped a sentence that moved within another](page-and-documents/wrong-71-moved-within-another.md)
- [WRONG-74: an item's number disguised a move in a stopped revision](page-and-documents/wrong-74-numbered-items.md)
- [WRONG-82: the words after an abbreviation confirmed a change](page-and-documents/wrong-82-abbreviations.md)
- [WRONG-86: lists of a server that failed its probes while cut off still decided tokens](servers/wrong-86-lists-of-an-absent-firm.md)
- [WRONG-87: a twin that was away never heard of a dispute that the store lacked](servers/wrong-87-forgotten-disputes.md)
- [WRONG-88: a damaged file of factorised weights loaded as another model](models/wrong-88-damaged-residuals.md)
- [WRONG-91: a coordinator that had missed a dispute seated the convicted server](coordinators/wrong-91-stale-coordinator.md)
- [WRONG-63: a line that ran again gave an old session's id to another text](batches/wrong-63-reused-ids.md)
- [WRONG-64: `enbanc batch` sent a Markdown fence as a prompt](batches/wrong-64-markdown-fence.md)
- [WRONG-66: `enbanc batch` still misread common files](batches/wrong-66-more-prompt-files.md)
- [WRONG-69: a repair put back outdated results of a batch](store/wrong-69-outdated-results.md)
- [LEAK-22: undelete and repair forgot a later Hide](store/leak-22-hides-across-histories.md)
- [LEAK-23: a restore forgot later Hides](store/leak-23-forgotten-hides.md)
- [LEAK-24: LongRoPE's cache was shared between users](models/leak-24-longrope-cache.md)
- [LEAK-25: `train` and `quantize` opened a guarded folder](models/leak-25-guarded-folders.md)
- [LEAK-26: a Hide lived only as long as the text that came with it](masking/leak-26-hides-outlive-texts.md)
- [LEAK-27: waiting sessions ignored a later Hide or rule](masking/leak-27-waiting-sessions.md)
- [LEAK-28: doubt counted as "not masked"](masking/leak-28-ids-and-absent-mask.md)
- [LEAK-29: another matter's release uncovered a parent's name](masking/leak-29-releases-from-elsewhere.md)
- [LEAK-30: sessions passed on partial copies](masking/leak-30-dropped-names.md)
- [LEAK-31: a rule or a revocation missed its user](masking/leak-31-spellings-and-late-rules.md)
- [LEAK-32: a release that could not be undone, and one that undid too much](masking/leak-32-hiding-again.md)
- [LEAK-33: a reload forgot what she had approved](page-and-documents/leak-33-forgotten-approval.md)
- [LEAK-34: deleting a matter's only draft silently ended its Hides](page-and-documents/leak-34-deleted-hides.md)
- [LEAK-35: releasing a swallowed verb sent the client's name](masking/leak-35-released-verb.md)
- [LEAK-36: sign-in was open by default, and to revoked users](masking/leak-36-sign-in-closed.md)
- [LEAK-37: the front relayed to any host in the domain](servers/leak-37-front.md)
- [LEAK-38: deleted text lingered](masking/leak-38-deleted-text.md)
- [LEAK-39: `--cancel` started a batch](batches/leak-39-cancel-starts.md)
- [LEAK-40: running nodes kept a stolen authority's roots](operations/leak-40-new-authority.md)
- [LEAK-41: "Legal & General" went out as "Legal and General"](masking/leak-41-ampersands.md)
- [LEAK-42: a running gateway served a half-restored store](store/leak-42-half-restored-store.md)
- [LEAK-43: undelete from an abandoned history forgot a Hide](store/leak-43-abandoned-history.md)
- [LEAK-44: writing off the current roster seated a removed firm](store/leak-44-written-off-roster.md)
- [LEAK-45: `generate --file` sent Markdown's comments](batches/leak-45-markdown-prompt.md)
- [LEAK-46: a waiting source or sibling ignored a Hide](masking/leak-46-waiting-sources.md)
- [LEAK-47: a misplaced Hide in a batch was dropped](masking/leak-47-misplaced-hides.md)
- [LEAK-48: another matter's release still uncovered a name](masking/leak-48-more-foreign-releases.md)
- [LEAK-49: a coordinator that woke sent withdrawn prompts](masking/leak-49-stale-copy.md)
- [LEAK-50: an unrelated deletion erased a prefill's names](masking/leak-50-a-prefills-names.md)
- [LEAK-51: another seed for an unmasked draft ignored a later Hide](page-and-documents/leak-51-unmasked-reseed.md)
- [LEAK-52: restoring a partial backup erased the Hides of lost drafts](store/leak-52-hides-of-lost-drafts.md)
- [LEAK-53: a restore forgot an old Hide with no notice](store/leak-53-matter-in-later-drafts.md)
- [LEAK-54: WRONG-41's fix uncovered some names](masking/leak-54-clause-subjects.md)
- [LEAK-55: an approved contract was still called unsent, or not withdrawn](page-and-documents/leak-55-approval-outlives-form.md)
- [LEAK-56: Discard silently ended a matter's Hides](page-and-documents/leak-56-discard-ends-hides.md)
- [LEAK-57: with no matter, another seed ignored a later Hide](masking/leak-57-later-hides.md)
- [LEAK-58: after a restore, a batch's masked answer went out unmasked](batches/leak-58-long-batch-ids.md)
- [LEAK-59: a gateway that stopped after saving a Hide withdrew nothing](masking/leak-59-withdrawal-skipped.md)
- [LEAK-61: a later Hide did not reach back across every step](masking/leak-61-other-stems.md)
- [LEAK-62: some cancels left the prefill of their text](masking/leak-62-other-cancels.md)
- [LEAK-63: a request under way missed a Hide in a branch of its family](masking/leak-63-kindred-race.md)
- [LEAK-64: with no matter, a prefill's Hide went with the prefill](masking/leak-64-prefill-without-matter.md)
- [LEAK-67: a restore lost a later Hide with no matter, and did not tell her](masking/leak-67-lost-family.md)
- [LEAK-68: a hidden term went out where HTML or a link escaped it](masking/leak-68-escapes.md)
- [LEAK-70: a blank page dropped a Hide that was made in a sibling](masking/leak-70-lost-kin.md)
- [LEAK-72: Hides missed their kin in drafts that 0.4.0 saved](operations/leak-72-old-kin.md)
- [LEAK-73: two blank pages dropped a sibling's Hide](masking/leak-73-unread-kin.md)
- [LEAK-78: a Hide stopped binding an old draft's children once that draft was deleted](masking/leak-78-deleted-old-parent.md)
- [LEAK-60: a cancelled batch sent its waiting lines while it masked a long one](batches/leak-60-late-cancel.md)
- [STOP-29: a half-fetched timeline hid a whole log](replicated-store/stop-29-half-fetched-timeline.md)
- [STOP-30: a clean restart beside a bad disk stopped the store](replicated-store/stop-30-clean-restart.md)
- [STOP-31: a change of members stuck, and could not be called off](replicated-store/stop-31-stuck-change.md)
- [STOP-32: remembered members overruled the right address](replicated-store/stop-32-remembered-members.md)
- [STOP-33: one standby's garbled settings blocked every election](replicated-store/stop-33-garbled-settings.md)
- [STOP-34: the store never formed with Debian's /etc/hosts, or with a proxy set](replicated-store/stop-34-hosts-and-proxy.md)
- [A frozen store node died with no line in its log (not traced)](replicated-store/stop-new-store-node-dies-silently.md)
- [STOP-35: a store node outlived SIGTERM (partly open)](replicated-store/stop-35-bounded-stop.md)
- [STOP-68: a crash beside a dead node stops the store (partly open)](replicated-store/stop-68-crash-beside-a-dead-node.md)
- [STOP-72: a program that retried its savepoints at once still kept the store down](replicated-store/stop-72-retried-savepoints.md)
- [STOP-36: one bad row stopped everybody](store/stop-36-one-bad-row.md)
- [STOP-37: back ends that passed the check failed in a worker](servers/stop-37-checked-back-ends.md)
- [STOP-38: `rosters add` seated a server that was bound to be refused](coordinators/stop-38-unchecked-offers.md)
- [STOP-39: the deployed gateway could never mask](operations/stop-39-masking-model.md)
- [STOP-40: a stall on a thin link hung a server for good](coordinators/stop-40-thin-link.md)
- [STOP-41: the gate kept lawyers out of a cluster that had room](admission/stop-41-gate.md)
- [STOP-42: held-back and paused sessions were in some sums and not in others](admission/stop-42-counting.md)
- [STOP-43: a contract that awaited room stopped every short draft](coordinators/stop-43-waiting-contract.md)
- [STOP-44: a contract was charged each time that its session was seated](coordinators/stop-44-charged-again.md)
- [STOP-45: a contract's reading was thrown away](coordinators/stop-45-lost-reading.md)
- [STOP-46: a balancer at a retired coordinator's address found only one coordinator](servers/stop-46-retired-address.md)
- [STOP-47: prompts of 11,000 tokens stalled everybody](coordinators/stop-47-middling-prompts.md)
- [STOP-48: a contract waited for another's whole output](coordinators/stop-48-contracts-turn.md)
- [STOP-49: a batch stood for good](batches/stop-49-standing-batches.md)
- [STOP-50: a folder's batch could not be resumed](batches/stop-50-folder-batch.md)
- [STOP-51: a full disk cancelled living waiters](api/stop-51-full-disk-waiters.md)
- [STOP-52: a gateway that reached no coordinator stayed healthy](api/stop-52-health.md)
- [STOP-53: a wrong date cancelled a batch](batches/stop-53-wrong-date.md)
- [STOP-54: a failover behind one name was never followed](store/stop-54-moved-name.md)
- [STOP-55: a hearing about a contract stopped everybody](servers/stop-55-long-hearings.md)
- [STOP-56: an edit to a folder's conventions unseated the firm](models/stop-56-edited-conventions.md)
- [STOP-57: a copy over weights that were loading killed the worker](models/stop-57-copy-while-loading.md)
- [STOP-58: a bad label held up a batch](masking/stop-58-bad-label.md)
- [STOP-59: a stalled disk was taken for a crash](replicated-store/stop-59-stall-taken-for-a-crash.md)
- [STOP-60: a batch of one-token answers ran four at a time](admission/stop-60-one-commit.md)
- [STOP-61: her own batch made her only draft a flood](admission/stop-61-own-batch.md)
- [STOP-62: a blank page of an index stopped every record of removals](store/stop-62-blank-index-stops-records.md)
- [STOP-63: in a rush, sessions under way waited for prompts that a twin had begun](coordinators/stop-63-take-over-in-a-rush.md)
- [STOP-65: a spare model that went wrong ended the worker](servers/stop-65-spare-model.md)
- [STOP-70: a worker that restarted killed its firm's tunnel](servers/stop-70-inherited-children.md)
- [STOP-66: bulk work kept a firm's room while a lawyer awaited it](admission/stop-66-bulk-keeps-room.md)
- [STOP-67: one user's masked batches all but stopped everybody else's](batches/stop-67-masked-batches.md)
- [STOP-69: sessions that awaited room held the gate's places](admission/stop-69-room-waiters.md)
- [STOP-71: a restored batch stood at a failed line that had a Hide](batches/stop-71-deleted-holder.md)
- [OTHER-24: the status missed a cut between the standbys](replicated-store/other-24-cut-links.md)
- [OTHER-25: the recommended versions gave no archive](replicated-store/other-25-versions.md)
- [OTHER-26: a restore from sound sources gave a damaged store](store/other-26-lowered-revision.md)
- [OTHER-27: the routers' loss, and PiSSA's scores](models/other-27-model-folders.md)
- [OTHER-28: a stale row, and words that were untrue](page-and-documents/other-28-stale-rows-and-untrue-words.md)
- [OTHER-29: a stalled store gave a `Retry-After` of weeks](admission/other-29-retry-after.md)
- [OTHER-30: parking left a precedent unread for good](servers/other-30-cold-precedent.md)
- [OTHER-31: requests were doubled, and sessions ran for nobody](api/other-31-sessions-for-nobody.md)
- [OTHER-32: four small faults that clients met](api/other-32-small-client-faults.md)
- [OTHER-33: `--forget` cleared no alert, and counters fell](operations/other-33-forget-and-counters.md)
- [OTHER-34: a test took `isolated` for its right answer](replicated-store/other-34-lost-pages-test.md)
- [OTHER-34 and 35: an unsteady overload test, and crash tests without admission](admission/other-34-overload-test.md)
- [OTHER-34: a broken build dropped its own links](coordinators/other-34-stale-build.md)
- [OTHER-35: fault tests had been eased](store/other-35-eased-tests.md)
- [OTHER-36: the documents contradicted each other, and had lost safeguards](masking/other-36-documents.md)
- [OTHER-37: a 500 for a huge number, and a wrong `previous_response_id`](api/other-37-small-wrong-answers.md)
- [OTHER-38: `undelete --expired` found nothing after a restore](store/other-38-expiries-in-records.md)
- [OTHER-39: a write-off did not say whose draft it deleted](store/other-39-write-off-names-no-user.md)
- [OTHER-40: an admin change could land with no line in the log](api/other-40-unlogged-admin-change.md)
- [OTHER-41: upgrading SQLite took the store's size in memory](store/other-41-upgrade-memory.md)
- [OTHER-42: a probe runs beside a text that exceeds the budget](coordinators/other-42-probe-beside-a-long-text.md)
- [OTHER-43: a restore from a partial backup did not say what it lacked](store/other-43-silent-partial-restore.md)
- [OTHER-44: the status missed one expiring certificate, and warned of a renewed one](api/other-44-certificates.md)
- [LOSS-58: a flipped bit in one node's history of timelines ended every archive](replicated-store/loss-58-rotten-history.md)
- [STOP-75: a flipped bit in one node's mark of a timeline stopped the store](replicated-store/stop-75-rotten-mark.md)
- [STOP-73: a lawyer's second contract got no turn while her first wrote](coordinators/stop-73-second-contract.md)
- [STOP-74: bulk work that awaited room held all of bulk work's places](admission/stop-74-bulk-places.md)
- [STOP-76: a bulk contract starved behind later, shorter bulk work](coordinators/stop-76-bulk-contract.md)
- [STOP-79: a failover of the store queued sessions on a cluster that had room](admission/stop-79-failover-queues.md)
- [STOP-80: a firm's outage during a reading lengthened that contract's turn](coordinators/stop-80-outage-lengthens-a-turn.md)
- [WRONG-78: a busy firm's lawyers were told a third of their wait](admission/wrong-78-busy-firm.md)
- [STOP-83: after ten one-token sessions, new ones got 500](admission/stop-83-no-length.md)
- [OTHER-55: bulk prompts that had awaited room were all read at once](admission/other-55-bulk-burst.md)
- [OTHER-57: bulk work had no limit on reading while the servers were unsure of their speed](admission/other-57-unsure-speed.md)
- [OTHER-45: reading a lone contract raises NothingCommitted](store/other-45-reading-pages.md)
- [OTHER-46: damage that takes Prometheus's key clears StoreDamaged](store/other-46-lost-scrape-key.md)
- [LOSS-59: a node kept a rival timeline's log in its archive](replicated-store/loss-59-rival-log.md)
- [WRONG-67: with no coordinator, the status called running gateways gone](operations/wrong-67-no-coordinator.md)
- [WRONG-68: a user with many queued sessions was told too short a wait](admission/wrong-68-short-wait.md)
- [STOP-77: a store node whose certificate had expired never ended](replicated-store/stop-77-expired-node-lingers.md)
- [OTHER-48: the status called a full disk slow](api/other-48-full-disk-called-slow.md)
- [LOSS-62: a node's folder did not restore just after an election](replicated-store/loss-62-unarchived-timeline.md)
- [LEAK-71: waiting sessions ran despite a restore's masking rule](store/leak-71-waiting-after-a-restore.md)
- [OTHER-47: a stopped store blamed its nodes](replicated-store/other-47-stopped-store.md)
- [LEAK-65: a failed line's Hide was dropped in a conversation](masking/leak-65-conversations-hides.md)
- [WRONG-72: `enbanc batch` misread sheets that were typed or pasted](batches/wrong-72-typed-sheets.md)
- [LEAK-66: a line whose Hide was erased or mistyped barred nothing](masking/leak-66-erased-hides.md)
- [WRONG-77: a failing bucket was reported as an archive that lacks the moment](replicated-store/wrong-77-unread-log.md)
- [STOP-82: a restore from a running node's folder was refused as damaged](replicated-store/stop-82-running-node.md)
- [LOSS-60: a disk that was copied without its files' times forgot what it had confirmed](replicated-store/loss-60-copied-disk-forgets.md)
- [LOSS-61: a damaged off-site history let old disks take writes again](replicated-store/loss-61-garbled-history-vouches.md)
- [STOP-78: a flipped bit in one node's record of members kept the store down](replicated-store/stop-78-flipped-members.md)
- [LOSS-63: a backup that a migration overtook lacked whole tables](store/loss-63-overtaken-backup.md)
- [OTHER-52: a file's `bytes` outlasts a deletion](batches/other-52-stale-size.md)
- [OTHER-53: a rotten old history made the primary's archive a rival](replicated-store/other-53-silent-rival.md)
- [OTHER-54: `enbanc batch` refused sound quoted rows](batches/other-54-quoted-commas.md)
- [LEAK-76: undelete overlooked an erased Hide of a kin family](masking/leak-76-erased-kin.md)
- [LEAK-77 and OTHER-56: more mistyped Hides were dropped, and prose passed for one](masking/leak-77-mistyped-hides.md)
- [STOP-84: a sound heir condemned itself after its primary's catalogue went blank](replicated-store/stop-84-overtaken-check.md)
- [STOP-85: a first change of members never began if the address already had the new list](replicated-store/stop-85-new-list-in-the-address.md)
- [STOP-86: lost triggers that make checksums went unnoticed](store/stop-86-lost-makers.md)
- [STOP-88: a server that kept failing its probes kept long texts from starting](servers/stop-88-endless-drops.md)
- [OTHER-58: a short result file asked for a repair that cannot help](batches/other-58-short-result-file.md)
- [LEAK-74: a company's first word stayed readable in plain statements](masking/leak-74-first-word-in-statements.md)
- [LEAK-75: deleting two sources at once stranded a prefill's holder](masking/leak-75-stranded-holder.md)
- [STOP-87: a short draft put a contract off for 30 s](coordinators/stop-87-put-off-contract.md)
- [STOP-48: the pauses that were seen once, and the attempts to repeat them](servers/stop-48-untraced.md)
- [OTHER-59: `enbanc chaos` refused firms with several servers](coordinators/other-59-chaos-servers.md)
- [WRONG-89: in a gateway's first overload, waits were told ten times too short](admission/wrong-89-first-overload.md)
- [STOP-89: a blank page of the primary's roles locked everybody out of every node](replicated-store/stop-89-hidden-superuser.md)
- [STOP-90: a history of timelines that had rotted before the upgrade stopped writes (partly open)](replicated-store/stop-90-history-rotted-earlier.md)
- [STOP-92: a first forced change of members never began if the address had the new list](replicated-store/stop-92-forced-first-change.md)
- [OTHER-60: a store node's programs outlived it](replicated-store/other-60-abandoned-programs.md)
- [OTHER-62: `FirmSlow` led nowhere for several slow firms, and misses a distant one](coordinators/other-62-slow-firms.md)
- [LOSS-64: a missing off-site history let old disks take writes](replicated-store/loss-64-missing-history.md)
- [WRONG-84: the end of an added sentence confirmed a change](page-and-documents/wrong-84-ends-of-additions.md)
- [WRONG-85: one bit in a row's header switched its checksums off](replicated-store/wrong-85-row-header.md)
- [WRONG-92: a closing delimiter hid that a row was short](batches/wrong-92-closing-delimiter.md)
- [LEAK-80: a holder outlived its drafts, and kept their matter's releases](masking/leak-80-holders-outlive-drafts.md)
- [LEAK-81: a Hide that was spelt with an escape missed the plain words](masking/leak-81-escaped-terms.md)
- [LEAK-82: a mistyped Hide was dropped if its line also had a proper one](masking/leak-82-second-hide.md)
- [LEAK-83: statements with a distant verb passed for instructions](masking/leak-83-distant-verbs.md)
- [LEAK-85: deleting a line's draft took its Hide from the batch's later lines](masking/leak-85-deleted-line.md)
- [LEAK-86: a prefill that landed during its source's deletion survived](masking/leak-86-late-prefill.md)
- [LEAK-88: more kinds of escape disguised a hidden term](masking/leak-88-more-escapes.md)
- [LEAK-89: a first draft's Hide missed another with the same words](masking/leak-89-first-drafts-hide.md)
- [LEAK-90: undelete overlooked an erased Hide if the draft was a matter's first](masking/leak-90-first-draft-undeleted.md)
- [WRONG-83: `enbanc batch` took half a row, or a closing line, for a row](batches/wrong-83-short-rows.md)
- [WRONG-90: an unfinished response was continued as an empty turn](api/wrong-90-unfinished-turn.md)
- [LEAK-84: undelete overlooked an erased kin's Hide if the draft had a matter](masking/leak-84-kin-of-a-matter.md)
- [LEAK-87: stopping a batch left the prefill of its text](masking/leak-87-batchs-prefill.md)
- [OTHER-61: a restore did not say that it had failed sessions](store/other-61-unmentioned-failures.md)
- [STOP-91: one bit in a row's key defeats the repair](page-and-documents/stop-91-flipped-key.md)
- [STOP-93: doubled statistics kept an index of the catalogue from being rebuilt](replicated-store/stop-93-doubled-statistics.md)
- [LEAK-91: a path's backslash took the first letter of a hidden term](masking/leak-91-false-escapes.md)
- [LEAK-92: a failed line's readable Hides were dropped beside an unknown field](masking/leak-92-dropped-hides.md)
