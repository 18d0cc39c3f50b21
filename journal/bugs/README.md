# Bugs

Each entry is one bug of release 1.0, or of a fix since: how it showed, what caused it, how it was fixed, and which test shows it. The letter and number are only its name, and are not a rule of the protocol.
Its status is `Fixed` or `Open`, or `Withdrawn` if the promise that it broke has gone. A finding that proved to be no bug of the store is `In force`. To add one, name its file `bug-NAME.md`, begin it as [any entry](../README.md), and give it a line here.

| bug | date | status |
| --- | --- | --- |
| [A1: Reads pinned their request lines in memory](bug-a1-reads-pin-request-lines.md) | 2027-01-05 | Fixed |
| [A10 S6: Idle connections used up the descriptors](bug-a10-descriptors.md) | 2027-01-05 | Fixed |
| [A11, R6, P1: Depot-Copies counted disks that lacked the write](bug-a11-copies-from-the-watermark.md) | 2027-01-05 | Fixed |
| [A12: Python's update overwrote a conflict that it did not show](bug-a12-numbered-fields.md) | 2027-01-05 | Fixed |
| [A13: Requests for ranges took a member past its memory](bug-a13-ranges-of-the-console.md) | 2027-01-05 | Fixed |
| [A14: Clients gave part of a document as the whole](bug-a14-partial-was-hidden.md) | 2027-01-05 | Fixed |
| [A15: A token that expired during a slow body still wrote](bug-a15-expired-token-writes.md) | 2027-01-05 | Fixed |
| [A16: The console counted an increment twice](bug-a16-console-counts-twice.md) | 2027-01-05 | Fixed |
| [A4: Watches of documents stopped for good](bug-a4-watches-never-report.md) | 2027-01-05 | Fixed |
| [A5: No budget counted the contexts of documents](bug-a5-contexts-outside-the-budget.md) | 2027-01-05 | Fixed |
| [A6: A revoked token kept every connection](bug-a6-revoked-token-keeps-connections.md) | 2027-01-05 | Fixed |
| [A7: UpdateDoc erased fields that its type does not declare](bug-a7-undeclared-fields.md) | 2027-01-05 | Fixed |
| [A8: An update stored rounded numbers](bug-a8-rounded-numbers.md) | 2027-01-05 | Fixed |
| [A9: The Go client retried after any pause](bug-a9-retry-after-a-pause.md) | 2027-01-05 | Fixed |
| [Absence1: Tombstones take a store past 1.6 times its size](bug-absence1-tombstones-outgrow-the-store.md) | 2027-01-08 | Fixed |
| [Access1: One batch of indexed arrays took every member past its memory](bug-access1-one-batch-fills-an-index-memtable.md) | 2027-01-09 | Fixed |
| [Access10: A numeric claim filled a grant](bug-access10-numeric-claim.md) | 2027-01-09 | Fixed |
| [Access11: A token whose prefix was the byte 1 read every document](bug-access11-control-character-prefix.md) | 2027-01-09 | Fixed |
| [Access12: Strangers exhausted a member by announcing trailers](bug-access12-announced-trailers.md) | 2027-01-09 | Fixed |
| [Access13: A few kB of schemas took hundreds of MiB](bug-access13-compiled-patterns.md) | 2027-01-09 | Fixed |
| [Access14: A token without read set a counter below its minimum](bug-access14-unread-counter-is-set.md) | 2027-01-09 | Fixed |
| [Access15: A token with only edit emptied a document through a member that lacked it](bug-access15-edit-empties-through-another-member.md) | 2027-01-09 | Fixed |
| [Access2: An edge of a full parent accepted a revoked token](bug-access2-full-parent-hides-revocations.md) | 2027-01-09 | Fixed |
| [Access3: A full member served a blocked person and a deleted role](bug-access3-full-member-keeps-old-policy.md) | 2027-01-09 | Fixed |
| [Access3b: A full member that restarts while it is cut off forgets a block](bug-access3b-restart-with-no-room-forgets-a-block.md) | 2027-01-09 | Fixed |
| [Access4: One push or pull exhausted a member](bug-access4-requests-of-many-dots.md) | 2027-01-09 | Fixed |
| [Access5: A deeply nested key cut off every edge](bug-access5-nested-provider-key.md) | 2027-01-09 | Fixed |
| [Access6: One malformed push stopped every tablet](bug-access6-path-not-utf8.md) | 2027-01-09 | Fixed |
| [Access7: A schema made a patch panic, and its key stayed locked](bug-access7-schema-panics.md) | 2027-01-09 | Fixed |
| [Access8: A waiting push was made after its token was revoked](bug-access8-waiting-push-outlives-its-token.md) | 2027-01-09 | Fixed |
| [Access9: Several formats passed values that are not of that format](bug-access9-loose-formats.md) | 2027-01-09 | Fixed |
| [Ancestors1: A full line of ancestors forgot the latest values](bug-ancestors1-full-lines.md) | 2027-01-05 | Fixed |
| [Ancestors10: Longer lines had good batches refused while any member was away](bug-ancestors10-lines-too-long.md) | 2027-01-06 | Fixed |
| [Ancestors11: A batch is refused as too large at a depot that lacks what its reads saw](bug-ancestors11-long-line-from-a-read.md) | 2027-01-06 | Fixed |
| [Again1: An import that was run again brought back a deleted record](bug-again1-a-second-import-revived-a-record.md) | 2027-01-10 | Fixed |
| [Ancestors12: A removed field showed in conflict with a patch that had seen it removed](bug-ancestors12-removal-not-awaited.md) | 2027-01-06 | Fixed |
| [Ancestors13: A context forgot a delete once the key had been made again](bug-ancestors13-line-lacks-tombstones.md) | 2027-01-06 | Fixed |
| [Ancestors2: A write left a value that its context had named](bug-ancestors2-inherited-too-much.md) | 2027-01-05 | Fixed |
| [Ancestors3: A write that resolved a conflict forgot the values before it](bug-ancestors3-resolved-conflicts.md) | 2027-01-05 | Fixed |
| [Ancestors4: A recovered write shows beside the value before a lost one](bug-ancestors4-recovered-over-a-lost-write.md) | 2027-01-05 | Fixed |
| [Ancestors5: A depot refuses a context that is too far ahead of it](bug-ancestors5-context-refused.md) | 2027-01-05 | Fixed |
| [Ancestors6: A delete left an older value at a machine that had used its dots twice](bug-ancestors6-unknown-fork.md) | 2027-01-05 | Fixed |
| [Ancestors7: A recovered patch and its original left different documents](bug-ancestors7-copy-cuts-too-much.md) | 2027-01-05 | Fixed |
| [Ancestors8: A patch left an older field at a machine that had used its dots twice](bug-ancestors8-line-of-another-life.md) | 2027-01-06 | Fixed |
| [Ancestors9: Good patches were refused for as long as any member was away](bug-ancestors9-repeats-without-bounds.md) | 2027-01-06 | Fixed |
| [Answer1: The feed gave no sign when a role gained keys](bug-answer1-feed-of-a-role-that-gains-keys.md) | 2027-01-09 | Fixed |
| [App1: Go's UpdateDoc did not save false, 0 or an empty string](bug-app1-a-zero-was-not-saved.md) | 2027-01-09 | Fixed |
| [App10: A restored edge resumed a watch with no reset](bug-app10-edge-event-id-before-its-state.md) | 2027-01-09 | Fixed |
| [App11: One bad row made import reject good rows with empty numbers](bug-app11-nulls-and-a-schema.md) | 2027-01-09 | Fixed |
| [App12: An edge on a new disk answered without its own confirmed write](bug-app12-empty-edge-fills-from-a-stale-parent.md) | 2027-01-09 | Fixed |
| [App13: An edge's removal of its own value was undone by a lost disk](bug-app13-own-value-taken-for-hearsay.md) | 2027-01-09 | Fixed |
| [App2: A Go update that changed nothing brought a deleted document back](bug-app2-an-empty-update-wrote.md) | 2027-01-09 | Fixed |
| [App3: Go's UpdateDoc stored a copied integer rounded](bug-app3-a-copied-integer-was-rounded.md) | 2027-01-09 | Fixed |
| [App3b: Go's UpdateDoc stores a copied fraction rounded](bug-app3b-a-copied-fraction-is-rounded.md) | 2027-01-09 | Fixed |
| [App4: import --skip-existing brought back values that crews had removed](bug-app4-skip-existing-reopened-conflicts.md) | 2027-01-09 | Fixed |
| [App5: A rejected record was left as an empty document](bug-app5-a-rejected-record-left-empty.md) | 2027-01-09 | Fixed |
| [App5b: An interrupted import leaves an empty document](bug-app5b-interrupted-import-leaves-empty.md) | 2027-01-09 | Fixed |
| [App6: The archive did not find a part whose entry was in conflict](bug-app6-the-archive-and-conflicts.md) | 2027-01-09 | Fixed |
| [App7: A JavaScript scan that was given a prefix as text listed everything](bug-app7-a-prefix-given-as-text.md) | 2027-01-09 | Fixed |
| [App8: An export over a slow link never finished](bug-app8-an-export-over-a-slow-link.md) | 2027-01-09 | Fixed |
| [App9: After an eviction, a repeated save was made twice](bug-app9-keys-after-eviction.md) | 2027-01-09 | Fixed |
| [App9b: A repeated save is made twice if an evicted tablet fills from a member that lacks it](bug-app9b-repeat-after-a-refill-across-a-cut.md) | 2027-01-09 | Fixed |
| [Audit1: An edge's write left what a member's lost edit had replaced](bug-audit1-what-a-lost-edit-had-replaced.md) | 2027-01-09 | Fixed |
| [Audit1b: After a comparison, an edge's write may leave what a member's lost edit had replaced](bug-audit1b-ancestors-after-a-comparison.md) | 2027-01-09 | Open |
| [Audit5: A site that is booted from an old image answers while it is cut off](bug-audit5-an-old-image-answers-while-cut-off.md) | 2027-01-09 | Open |
| [Audit6: A counter's context grows with each start that changes it](bug-audit6-a-counter-keeps-a-sum-for-each-start.md) | 2027-01-09 | Open |
| [Audit7: Of two members, one that is away past the retention is not refused](bug-audit7-of-two-members-neither-expires.md) | 2027-01-09 | Open |
| [Audit8: A write that a stand-in has made has two dots](bug-audit8-two-dots-after-a-stand-in.md) | 2027-01-09 | Fixed |
| [Batches1: A batch that a damaged log has lost still counts its increment](bug-batches1-increment-of-a-lost-batch.md) | 2027-01-06 | Fixed |
| [Behind1: A member whose clock was reset said that it had just been level](bug-behind1-clock-reset.md) | 2027-01-05 | Fixed |
| [Bound1: State deltas in turn outlast the bound on slow disks](bug-bound1-state-deltas-in-turn.md) | 2027-01-08 | Fixed |
| [Bound2: The recorder counts an edge's outbox against the bound](bug-bound2-outbox-counted-against-the-bound.md) | 2027-01-09 | In force |
| [Branch1: A quarantined log with another branch is removed](bug-branch1-log-of-another-branch-is-removed.md) | 2027-01-08 | Fixed |
| [Buffer1: A CSV or an export of 2.0 that was imported just after a cut doubled a counter](bug-buffer1-old-export-after-a-cut.md) | 2027-01-09 | Fixed |
| [Buffer1b: A cut-off depot's count, in a file that names no increments, is doubled](bug-buffer1b-old-export-of-a-cut-off-depot.md) | 2027-01-09 | Open |
| [C1: A resumed full resync brought a deleted record back](bug-c1-resumed-resync.md) | 2027-01-05 | Fixed |
| [C10: A fork of a retired origin restarts its holders for ever](bug-c10-retired-fork.md) | 2027-01-05 | Fixed |
| [C11: Deletes with carried contexts are dropped after a fork](bug-c11-removals-across-a-fork.md) | 2027-01-05 | Fixed |
| [C12: Damage after a rename brings back a deleted value](bug-c12-damage-after-a-rename.md) | 2027-01-05 | Fixed |
| [C13: Marks that agree, and gaps in the trails](bug-c13-hashes-and-trails.md) | 2027-01-05 | Fixed |
| [C14 P15: A value shows after its descendant was replaced](bug-c14-older-value-shows.md) | 2027-01-05 | Fixed |
| [C15 P10: Ranges that were given up were never listed](bug-c15-losses-not-listed.md) | 2027-01-05 | Fixed |
| [C16: A run that had failed still declared the loss](bug-c16-loss-declared-after-failure.md) | 2027-01-05 | Fixed |
| [C17: A holder of the start of a renamed branch keeps it under both names](bug-c17-start-of-a-branch.md) | 2027-01-05 | Fixed |
| [C2: A full resync removed a sibling that nobody had replaced](bug-c2-key-before-split-record.md) | 2027-01-05 | Fixed |
| [C3: A log that was set aside was never replayed, so its good copies were given up](bug-c3-set-aside-log-never-replayed.md) | 2027-01-05 | Fixed |
| [C4: An old disk after an accepted loss is taken for a fork](bug-c4-old-disk-after-a-loss.md) | 2027-01-05 | Fixed |
| [C5: Two acceptances of one loss left replicas that differ](bug-c5-two-acceptances.md) | 2027-01-05 | Fixed |
| [C6: Correcting the clock of a resumed machine loses its writes](bug-c6-corrected-clock.md) | 2027-01-05 | Fixed |
| [C7: Edit recovery discards a resumed machine's writes](bug-c7-recovery-of-another-life.md) | 2027-01-05 | Fixed |
| [C8: Copies hide a fork, and each side drops the other's write](bug-c8-copies-hide-a-fork.md) | 2027-01-05 | Fixed |
| [C9: A rename drops the only good copy of unsent writes](bug-c9-rename-drops-the-log.md) | 2027-01-05 | Fixed |
| [Cab1: A backlog over a week old left no spares](bug-cab1-an-old-backlog-leaves-no-spares.md) | 2027-01-09 | Fixed |
| [Check1: a member exits if its disk turns read-only while it starts](bug-check1-read-only-during-a-start.md) | 2027-01-05 | Fixed |
| [Clerk1: A dry run passed a file that the import then refused](bug-clerk1-dry-run-ignored-lacking-increments.md) | 2027-01-09 | Fixed |
| [Clerk2: Any bad request dropped the check of a file's increments](bug-clerk2-any-bad-request-dropped-the-check.md) | 2027-01-09 | Fixed |
| [Clerk3: A joined CSV whose second header had other columns was misread](bug-clerk3-a-second-header-with-other-columns.md) | 2027-01-09 | Fixed |
| [Clerk4: A sync after concurrent changes prolonged a withdrawn key](bug-clerk4-a-sync-prolonged-a-withdrawn-key.md) | 2027-01-09 | Fixed |
| [Clerk5: Go's UpdateDoc writes back a string that its type has changed](bug-clerk5-a-changed-string-was-written-back.md) | 2027-01-09 | Fixed |
| [Clerk6: The runbook's line revoked nothing if two tokens had the name](bug-clerk6-two-tokens-of-one-name.md) | 2027-01-09 | Fixed |
| [Client1: A proxy's error page made a saved write look unmade](bug-client1-a-proxys-error-page.md) | 2027-01-09 | Fixed |
| [Client10: Import refused three sound CSVs with false causes](bug-client10-sound-csvs-refused.md) | 2027-01-09 | Fixed |
| [Client11: A proxy's 502, or a cut answer, exited with 1](bug-client11-exit-code-behind-a-proxy.md) | 2027-01-09 | Fixed |
| [Client12: depot changes --follow ended without its position](bug-client12-follow-lost-its-position.md) | 2027-01-09 | Fixed |
| [Client13: A session did not cover what a watch had shown](bug-client13-watched-edits-and-the-session.md) | 2027-01-09 | Fixed |
| [Client14: An update that was made was refused as unmade when it was sent again](bug-client14-a-made-update-refused-as-unmade.md) | 2027-01-09 | Fixed |
| [Client15: Go's UpdateDoc swapped a zero and a null in an array](bug-client15-a-zero-and-a-null-swapped.md) | 2027-01-09 | Fixed |
| [Client16: One full document stopped every export](bug-client16-a-full-document-stopped-export.md) | 2027-01-09 | Fixed |
| [Client17: A new Node client could not write for minutes after a refill](bug-client17-a-first-write-after-a-new-disk.md) | 2027-01-09 | Fixed |
| [Client17b: A new client in a browser, or with its own fetch, cannot write first after a refill](bug-client17b-first-write-with-own-fetch.md) | 2027-01-09 | Fixed |
| [Client18: A proxy's 200 passed for the member's answer](bug-client18-a-proxys-200.md) | 2027-01-09 | Fixed |
| [Client19: Setting a field in conflict to null was ignored](bug-client19-null-over-a-conflict.md) | 2027-01-09 | Fixed |
| [Client2: An import replaced a $max reading](bug-client2-import-replaced-a-reading.md) | 2027-01-09 | Fixed |
| [Client20: Python took a refused token for an unreachable member](bug-client20-a-refused-token-as-unreachable.md) | 2027-01-09 | Fixed |
| [Client3: A Python error in a worker hung its pool](bug-client3-a-python-error-hung-a-pool.md) | 2027-01-09 | Fixed |
| [Client4: A reverse scan left out every document, and exited with 0](bug-client4-a-reverse-scan-dropped-documents.md) | 2027-01-09 | Fixed |
| [Client5: Python's update stored {} for inc(None)](bug-client5-an-operator-with-no-operand.md) | 2027-01-09 | Fixed |
| [Client6: JavaScript's batch dropped if_match and if_none_match](bug-client6-a-batch-dropped-its-conditions.md) | 2027-01-09 | Fixed |
| [Client7: Reloading a sheet undid a crew's removal](bug-client7-import-rewrote-unchanged-cells.md) | 2027-01-09 | Fixed |
| [Client8: CR CR LF put a CR in each last cell](bug-client8-doubled-carriage-returns.md) | 2027-01-09 | Fixed |
| [Client9: A joined file's header was imported as a record](bug-client9-a-repeated-header.md) | 2027-01-09 | Fixed |
| [Clients1: `depot verify` misjudged some documents](bug-clients1-verify-of-documents.md) | 2027-01-05 | Fixed |
| [Clients10: UpdateDoc lost the count of a counter that was moved and added to](bug-clients10-moved-counter.md) | 2027-01-06 | Fixed |
| [Clients11: UpdateDoc erased undeclared fields of a value that was moved and edited](bug-clients11-moved-and-edited.md) | 2027-01-06 | Fixed |
| [Clients12: Update stored `{}` for a field that marshals by a pointer](bug-clients12-marshal-by-pointer.md) | 2027-01-06 | Fixed |
| [Clients13: The command line changed arguments that are not UTF-8](bug-clients13-arguments-not-utf8.md) | 2027-01-06 | Fixed |
| [Clients14: Forked Python processes read each other's answers](bug-clients14-python-fork.md) | 2027-01-06 | Fixed |
| [Clients15: A slow answer set a client's session back](bug-clients15-slow-answer-sets-session-back.md) | 2027-01-06 | Fixed |
| [Clients16: A token that cannot read found a count by its tag](bug-clients16-count-by-its-tag.md) | 2027-01-06 | Fixed |
| [Clients17: Import stopped on a valid file, and did not save the lines before a bad patch](bug-clients17-import-stops.md) | 2027-01-06 | Fixed |
| [Clients18: An update that was sent again said that it had not been made](bug-clients18-update-sent-again.md) | 2027-01-06 | Fixed |
| [Clients19: JavaScript's update gave a new number another field's digits](bug-clients19-borrowed-digits.md) | 2027-01-06 | Fixed |
| [Clients2: A token that cannot read could find a count](bug-clients2-write-only-token-reads-counts.md) | 2027-01-05 | Fixed |
| [Clients20: `depot resolve` discarded the value that had just been kept](bug-clients20-nested-conflicts.md) | 2027-01-06 | Fixed |
| [Clients21: A command whose write was in doubt never showed what it replaced](bug-clients21-replaced-in-doubt.md) | 2027-01-06 | Fixed |
| [Clients22: `depot delete` said "deleted" of a document that it had read in part](bug-clients22-partial-delete.md) | 2027-01-06 | Fixed |
| [Clients23: The console showed an old value under "Saved"](bug-clients23-console-forgets-a-lost-session.md) | 2027-01-06 | Fixed |
| [Clients24: Commands exited with 0 though their output was lost](bug-clients24-output-not-written.md) | 2027-01-06 | Fixed |
| [Clients25: One run of import wrote lines twice, and brought deleted records back](bug-clients25-import-writes-twice.md) | 2027-01-06 | Fixed |
| [Clients26: A retry that waited in a paused member's socket counted twice](bug-clients26-retry-waits-out-a-pause.md) | 2027-01-06 | Fixed |
| [Clients27: `import --skip-existing` wrote beside a crew's value, and put back a removed field](bug-clients27-skip-existing-misses-edits.md) | 2027-01-06 | Fixed |
| [Clients28: Go's watch hung on a stream that had gone silent](bug-clients28-silent-watch.md) | 2027-01-06 | Fixed |
| [Clients29: An update that changed nothing dropped its precondition](bug-clients29-precondition-of-an-empty-update.md) | 2027-01-06 | Fixed |
| [Clients3: The example archive missed some removals](bug-clients3-archive-misses-removals.md) | 2027-01-05 | Fixed |
| [Clients30: Go sent a stocktake as an increment](bug-clients30-stocktake-sent-as-an-increment.md) | 2027-01-06 | Fixed |
| [Clients31: Clients confirmed a value that they had changed](bug-clients31-values-changed-in-silence.md) | 2027-01-06 | Fixed |
| [Clients32: Python kept half of a session, and was refused for good](bug-clients32-half-a-session.md) | 2027-01-06 | Fixed |
| [Clients33: A gateway's 404 was taken for a missing record](bug-clients33-a-gateways-404.md) | 2027-01-06 | Fixed |
| [Clients34: A scan's page ended between a key's value and its document](bug-clients34-page-ends-within-a-key.md) | 2027-01-06 | Fixed |
| [Clients35: The archive example took an inspection for a fitting](bug-clients35-inspection-taken-for-a-fitting.md) | 2027-01-06 | Fixed |
| [Clients4: UpdateDoc wrote beside the field that it had read](bug-clients4-name-in-another-case.md) | 2027-01-05 | Fixed |
| [Clients5: The console and JavaScript could still repeat a write after a sleep](bug-clients5-sleep-while-connecting.md) | 2027-01-05 | Fixed |
| [Clients6: Export writes more siblings than an import takes](bug-clients6-more-siblings-than-import-takes.md) | 2027-01-05 | Fixed |
| [Clients7: A write that was made was reported as refused, since its unseen repeat was](bug-clients7-repeat-after-a-token-ends.md) | 2027-01-05 | Fixed |
| [Clients8: After a sleep JavaScript could repeat a write that had been made unseen](bug-clients8-sleep-after-an-unseen-repeat.md) | 2027-01-05 | Fixed |
| [Clients9: Every problem said `"in_doubt": false`, even one whose outcome is unknown](bug-clients9-doubt-denied.md) | 2027-01-05 | Fixed |
| [Console1: A double click deleted a record with no question](bug-console1-double-click-deletes.md) | 2027-01-09 | Fixed |
| [Console10: The notice was untrue of counters](bug-console10-typing-over-a-counter.md) | 2027-01-09 | Fixed |
| [Console11: Loading the latest mishandled three kinds of edit](bug-console11-load-the-latest.md) | 2027-01-09 | Fixed |
| [Console12: A trailing space made an invisible twin](bug-console12-invisible-space.md) | 2027-01-09 | Fixed |
| [Console13: A silent edge stood beside "Nothing is wrong."](bug-console13-silent-edge.md) | 2027-01-09 | Fixed |
| [Console14: The tour waited for ever after Back](bug-console14-tour-after-back.md) | 2027-01-09 | Fixed |
| [Console2: Typing went nowhere after another depot's edit](bug-console2-typing-goes-nowhere.md) | 2027-01-09 | Fixed |
| [Console3: A tilde in a new field's name was read as an escape](bug-console3-tilde-in-a-name.md) | 2027-01-09 | Fixed |
| [Console4: A double click discarded two drafts](bug-console4-double-click-discards-two.md) | 2027-01-09 | Fixed |
| [Console5: Find took every word for a prefix while watching](bug-console5-find-while-watching.md) | 2027-01-09 | Fixed |
| [Console6: Apply did not search again](bug-console6-apply-again.md) | 2027-01-09 | Fixed |
| [Console7: A search guesses between a number and text](bug-console7-number-or-text.md) | 2027-01-09 | Fixed |
| [Console8: Two conditions of one kind gave a raw error](bug-console8-two-conditions-of-a-kind.md) | 2027-01-09 | Fixed |
| [Console9: A save after another's delete said only that it was saved](bug-console9-save-after-a-delete.md) | 2027-01-09 | Fixed |
| [Core1: A scan's context removed a write that it had not seen](bug-core1-scan-across-a-baseline.md) | 2027-01-09 | Fixed |
| [Core2: One client made a small document read wrongly](bug-core2-dead-parts.md) | 2027-01-09 | Fixed |
| [Core3: A conditional write to a busy document never ended](bug-core3-condition-on-a-busy-document.md) | 2027-01-09 | Fixed |
| [Core4: One deleted document stopped every refill](bug-core4-large-header.md) | 2027-01-09 | Fixed |
| [Core5: A write returned a context that no request could carry](bug-core5-context-too-long.md) | 2027-01-09 | Fixed |
| [Core6: One increment spoiled a context for every other field](bug-core6-summary-refuses-all.md) | 2027-01-09 | Fixed |
| [Core7: A small document of peak readings refused its patches](bug-core7-peak-readings.md) | 2027-01-09 | Fixed |
| [Core8: Reads of one document of counters exhausted the memory](bug-core8-header-parsed-early.md) | 2027-01-09 | Fixed |
| [Core9: A scan gave a conflict the authors of the next document](bug-core9-authors-of-the-next-document.md) | 2027-01-09 | Fixed |
| [Counters1: A delete of a very large document left increments that it had seen](bug-counters1-idle-version.md) | 2027-01-05 | Fixed |
| [Counters2: A busy document of 20,000 patches could never be set or deleted](bug-counters2-busy-document-never-set.md) | 2027-01-05 | Fixed |
| [Counters3: An object left a value that its context had seen](bug-counters3-object-leaves-a-value.md) | 2027-01-05 | Fixed |
| [Crew1: A write took minutes to leave a hung home, and a large one never left](bug-crew1-stand-in-for-a-hung-home.md) | 2027-01-09 | Fixed |
| [Crew10: A full edge with a damaged edge.json could not start](bug-crew10-full-edge-with-a-damaged-owner-file.md) | 2027-01-09 | Fixed |
| [Crew11: An edge made a waiting write after its token's revocation](bug-crew11-edge-wrote-under-a-revoked-token.md) | 2027-01-09 | Fixed |
| [Crew12: The repeat of a tablet's update was said not to be made](bug-crew12-repeated-update-said-unmade.md) | 2027-01-09 | Fixed |
| [Crew15: Four watches and two long polls starved a save](bug-crew15-long-polls-starved-a-save.md) | 2027-01-09 | Fixed |
| [Crew16: Go's UpdateDoc dropped a zero over a conflict](bug-crew16-a-stocktake-of-zero.md) | 2027-01-09 | Fixed |
| [Crew17: The archive died when its member was refilled](bug-crew17-the-archive-dies-at-a-refill.md) | 2027-01-09 | Fixed |
| [Crew2: An evicted tablet took a member that it had only tried for its last parent](bug-crew2-a-report-counted-as-a-visit.md) | 2027-01-09 | Fixed |
| [Crew3: A merged object kept the fields that the operator had left out](bug-crew3-resolve-kept-fields.md) | 2027-01-09 | Fixed |
| [Crew4: The archive named a remover of a part that was not there](bug-crew4-archive-null-for-an-absent-part.md) | 2027-01-09 | Fixed |
| [Crew5: Beside a long poll, a watch never got to the end of a batch](bug-crew5-watch-repeats-a-batch.md) | 2027-01-09 | Fixed |
| [Crew6: Six tablets in one browser sent no save](bug-crew6-six-tablets-hold-every-connection.md) | 2027-01-09 | Fixed |
| [Crew7: After a give-up, a tablet deleted the only copy of a save](bug-crew7-tablet-drops-a-given-up-save.md) | 2027-01-09 | Fixed |
| [Crew8: After a rotation, a tablet that had been another edge never pulled again](bug-crew8-former-token-after-a-rotation.md) | 2027-01-09 | Fixed |
| [Crew9: An import over a slow line saved nothing](bug-crew9-import-over-a-slow-line.md) | 2027-01-09 | Fixed |
| [Cuts1: Two linked members never converged, since a state delta waited for hashes](bug-cuts1-a-state-delta-waited-for-hashes.md) | 2027-01-10 | Fixed |
| [D1 A3: A document's context was cut short in silence](bug-d1-context-cut-short.md) | 2027-01-05 | Fixed |
| [D10: A small document of counters takes no more increments](bug-d10-too-many-sums.md) | 2027-01-05 | Fixed |
| [D11: An increment inside an array was stored as text](bug-d11-counter-in-an-array.md) | 2027-01-05 | Fixed |
| [D12: A restart forgot which counters to fold](bug-d12-quiet-counters.md) | 2027-01-05 | Withdrawn |
| [D2: A set of a counter across a fork gives a wrong total](bug-d2-set-across-a-fork.md) | 2027-01-05 | Fixed |
| [D3 P11: A sum that went on after its fold counted twice](bug-d3-sum-after-its-fold.md) | 2027-01-05 | Fixed |
| [D4: A lost increment was taken off a stocktake](bug-d4-lost-increment.md) | 2027-01-05 | Fixed |
| [D5: The context of an increment forgot what had been read](bug-d5-forgetful-context.md) | 2027-01-05 | Fixed |
| [D7: A loss that took no increment left a counter with no total](bug-d7-null-after-a-loss.md) | 2027-01-05 | Fixed |
| [D8: A fold overtook a slow write](bug-d8-fold-overtakes-a-write.md) | 2027-01-05 | Fixed |
| [D9: Increments left whole paths in the trails](bug-d9-paths-in-trails.md) | 2027-01-05 | Fixed |
| [Decode1: An edge dropped the values whose dictionary every member had lost](bug-decode1-edge-drops-undecodable-values.md) | 2027-01-09 | Fixed |
| [Design1: On a slow line a tablet delivered one save in twenty seconds](bug-design1-tablet-on-a-slow-line.md) | 2027-01-09 | Fixed |
| [Desk1: Go's UpdateDoc removed the wrong element of a set](bug-desk1-reordered-array.md) | 2027-01-09 | Fixed |
| [Desk2: Go's UpdateDoc missed a name that its type respells](bug-desk2-respelled-name.md) | 2027-01-09 | Fixed |
| [Desk3: A salvaged removal of an object is fed as a change](bug-desk3-salvaged-removal-of-an-object.md) | 2027-01-09 | Fixed |
| [Desk4: The feed names the wrong author of a salvaged removal](bug-desk4-salvaged-removal-has-the-wrong-author.md) | 2027-01-09 | Fixed |
| [Disk1: One bad bit in a sealed segment stopped every start of an edge](bug-disk1-sealed-segment-stops-an-edge.md) | 2027-01-09 | Fixed |
| [Disk10: A bad inode in one copy of the log stopped every start](bug-disk10-bad-inode-stops-a-start.md) | 2027-01-09 | Fixed |
| [Disk11: A table with a bad inode stopped its member for good](bug-disk11-table-that-cannot-be-removed.md) | 2027-01-09 | Fixed |
| [Disk11b: A bad inode of a manifest or of standing.json stopped a start](bug-disk11b-bad-inode-of-a-small-file.md) | 2027-01-09 | Fixed |
| [Disk12: Large batches took the log past its limit](bug-disk12-large-batches-pass-the-log-limit.md) | 2027-01-09 | Fixed |
| [Disk13: A restart undid an edge's repair](bug-disk13-restart-undoes-a-repair.md) | 2027-01-09 | Fixed |
| [Disk14: A scrub read the log from the cache](bug-disk14-scrub-reads-the-cache.md) | 2027-01-09 | Fixed |
| [Disk15: Failing reads panicked a member that was mending its log](bug-disk15-read-error-panics-the-log.md) | 2027-01-09 | Fixed |
| [Disk2: An edge acknowledged writes into a hole](bug-disk2-writes-into-a-hole.md) | 2027-01-09 | Fixed |
| [Disk3: A damaged edge.json stopped the edge and its export](bug-disk3-owner-file-strands-the-outbox.md) | 2027-01-09 | Fixed |
| [Disk4: An edge that lost one log file ignored the second copy](bug-disk4-lost-window-file.md) | 2027-01-09 | Fixed |
| [Disk5: One refused batch kept a member full](bug-disk5-refused-batch-keeps-its-claim.md) | 2027-01-09 | Fixed |
| [Disk6: A full member never trimmed its stable log](bug-disk6-full-member-keeps-its-log.md) | 2027-01-09 | Fixed |
| [Disk7: A lone founder trimmed nothing for a week](bug-disk7-lone-founder-trims-nothing.md) | 2027-01-09 | Fixed |
| [Disk8: A kill during an edge's recovery made every start panic](bug-disk8-kill-during-recovery-panics.md) | 2027-01-09 | Fixed |
| [Disk9: One bad bit made an edge count a retry twice](bug-disk9-retry-table-counts-twice.md) | 2027-01-09 | Fixed |
| [Disks1: losing a page of retired origins set the store aside](bug-disks1-retired-origins-lost-twice.md) | 2027-01-05 | Fixed |
| [Disks10: some reads wait for a write to the log that has no room](bug-disks10-reads-wait-for-the-log.md) | 2027-01-05 | Fixed |
| [Disks11: a member cannot start on a read-only disk whose log is damaged](bug-disks11-read-only-and-damaged.md) | 2027-01-05 | Fixed |
| [Disks12: a member says that it is syncing when its disk fails a read](bug-disks12-syncing-for-a-failed-read.md) | 2027-01-05 | Fixed |
| [Disks13: a read-only start counts as a copy of an edit that it may never have synced](bug-disks13-unproven-copy.md) | 2027-01-05 | Fixed |
| [Disks14: A read that failed during a start wiped acknowledged writes from the log](bug-disks14-failed-read-written-back.md) | 2027-01-05 | Fixed |
| [Disks15: A read that failed during a start had a sound log set aside](bug-disks15-failed-read-sets-a-log-aside.md) | 2027-01-05 | Fixed |
| [Disks16: the file of retired origins is of no use after a sweep that was not flushed](bug-disks16-retired-file-ahead.md) | 2027-01-05 | Fixed |
| [Disks17: A sector of the log that failed only during a start was written over](bug-disks17-bad-sector-written-over.md) | 2027-01-05 | Fixed |
| [Disks18: A read that failed during a start hid a lost write](bug-disks18-witness-not-read.md) | 2027-01-05 | Fixed |
| [Disks19: Edits do not leave a read-only disk that holds a branch to be renamed](bug-disks19-read-only-and-forked.md) | 2027-01-05 | Fixed |
| [Disks2: a backdated repair passes over changes that it cannot read](bug-disks2-later-changes-passed-over.md) | 2027-01-05 | Fixed |
| [Disks3: one corrupt inode stops every start](bug-disks3-corrupt-inode.md) | 2027-01-05 | Fixed |
| [Disks30: a store that was set aside took the revocations with it](bug-disks30-set-aside-forgets-bans.md) | 2027-01-05 | Fixed |
| [Disks31: a lost write passed for a torn one when its witness was damaged](bug-disks31-damaged-witness.md) | 2027-01-05 | Fixed |
| [Disks32: a failed read had sound log files noted as missing](bug-disks32-stand-ins-after-a-failed-read.md) | 2027-01-05 | Fixed |
| [Disks33: a damaged neighbour's old answer counted in `Depot-Copies`](bug-disks33-copies-after-a-second-damage.md) | 2027-01-05 | Fixed |
| [Disks34: the schedules excused failed reads for good](bug-disks34-faltering-excused-for-good.md) | 2027-01-05 | Fixed |
| [Disks35: a member with a damaged roster could not remove one that was gone](bug-disks35-removal-beside-a-damaged-roster.md) | 2027-01-05 | Fixed |
| [Disks36: damage that edit recovery met left a writable disk for a shadow](bug-disks36-shadow-on-a-sound-disk.md) | 2027-01-05 | Fixed |
| [Disks37: a rebuilt table covered edits that were still to be put back](bug-disks37-rebuilt-table-covers-a-log.md) | 2027-01-05 | Fixed |
| [Disks38: lost retired origins stranded the writes on a disk that took no more](bug-disks38-lost-origins-on-an-unwritable-disk.md) | 2027-01-05 | Fixed |
| [Disks39: release 1.0 would take a rebuilt table for a whole one](bug-disks39-older-release-and-a-rebuilt-table.md) | 2027-01-05 | Fixed |
| [Disks4: a sector that recovers too late is not taken back](bug-disks4-sector-that-recovers-too-late.md) | 2027-01-05 | Fixed |
| [Disks40: a log that ended cleanly was trusted beside a damaged witness](bug-disks40-short-log-and-a-damaged-witness.md) | 2027-01-05 | Fixed |
| [Disks41: an accepted, rebuilt table can bring a deleted value back](bug-disks41-accepted-rebuilt-table.md) | 2027-01-05 | Fixed |
| [Disks42: a rebuilt table can claim copies that were never made](bug-disks42-rebuilt-table-claims-copies.md) | 2027-01-05 | Fixed |
| [Disks43: a member that has lost its roster links with a removed certificate](bug-disks43-lost-roster-links-with-a-thief.md) | 2027-01-05 | Fixed |
| [Disks44: a witness that a power cut tore was taken for a damaged one](bug-disks44-torn-witness.md) | 2027-01-05 | Fixed |
| [Disks45: release 1.0 would restore a backup of a rebuilt table](bug-disks45-backup-of-a-rebuilt-table.md) | 2027-01-05 | Fixed |
| [Disks46: a rebuilt table took forgotten edits again from an old disk](bug-disks46-forgotten-edits-delivered-again.md) | 2027-01-06 | Fixed |
| [Disks47: a rebuilt table could pass for a whole one](bug-disks47-partial-table-passes-for-whole.md) | 2027-01-06 | Fixed |
| [Disks48: a rebuilt table took forgotten copies again](bug-disks48-forgotten-copies-delivered-again.md) | 2027-01-06 | Fixed |
| [Disks49: a folder of an unreleased build was misread](bug-disks49-folder-of-an-unreleased-build.md) | 2027-01-06 | Fixed |
| [Disks5: a member that has lost its roster accepts a loss without asking the others](bug-disks5-loss-accepted-without-a-roster.md) | 2027-01-05 | Fixed |
| [Disks50: A failed read made a sound disk count as an old one](bug-disks50-edits-that-cannot-be-counted.md) | 2027-01-06 | Fixed |
| [Disks51: A disk that lost only unproven edits counted as an old one](bug-disks51-unproven-edits-remembered.md) | 2027-01-06 | Open |
| [Disks52: A read-only start sends a write that a power cut can still take, and its retry is made again](bug-disks52-sent-from-memory-alone.md) | 2027-01-06 | Fixed |
| [Disks53: a refilled member answered without a write that a read-only start held back](bug-disks53-poll-misses-what-is-held-back.md) | 2027-01-06 | Fixed |
| [Disks6: a block that recovers after a rename brings back old dots](bug-disks6-block-that-comes-back-after-a-rename.md) | 2027-01-05 | Fixed |
| [Disks7: a failed disk opens no link while one of its origins is being retired](bug-disks7-failed-disk-cannot-link.md) | 2027-01-05 | Fixed |
| [Disks8: a disk that both fails its reads and turns read-only](bug-disks8-reads-fail-and-read-only.md) | 2027-01-05 | Fixed |
| [Disks9: a member that had lost its roster acted as if it knew it](bug-disks9-every-copy-of-the-roster.md) | 2027-01-05 | Fixed |
| [Documents1: A recovered patch showed beside a value that its writer had deleted](bug-documents1-recovered-patch.md) | 2027-01-05 | Fixed |
| [Dusk1: An edge on an old image answers, though its other parent knows that it is old](bug-dusk1-an-old-edge-answers-though-a-parent-knows.md) | 2027-01-10 | Fixed |
| [Dusk1b: An edge on an old image answers, if it restarts before it reaches the parent that knows](bug-dusk1b-an-old-image-that-has-restarted.md) | 2027-01-10 | Open |
| [Dusk2: An edge on an old image repeats a retry if its other parent missed its first call](bug-dusk2-the-other-parent-is-asked-once.md) | 2027-01-10 | Fixed |
| [Dusk3: Go's UpdateDoc dropped the undeclared fields of a cleared struct that shadows a field](bug-dusk3-a-shadowed-field-hid-a-struct.md) | 2027-01-10 | Fixed |
| [Dusk4: Go's UpdateDoc dropped the undeclared fields of a cleared struct that has a default](bug-dusk4-a-default-hid-a-cleared-struct.md) | 2027-01-10 | Fixed |
| [Dusk5: Go's Update stores a rounded number that its type reads from another name](bug-dusk5-a-number-under-a-former-name.md) | 2027-01-10 | Fixed |
| [Dusk5b: Go's updates miss a number that their type moves, and rounds by its own rule](bug-dusk5b-a-number-that-its-type-moves-and-rounds.md) | 2027-01-10 | Fixed |
| [Dusk6: A sound row stops an import under a header that has a digit](bug-dusk6-a-sound-row-under-a-header-with-a-digit.md) | 2027-01-10 | Fixed |
| [Dusk6b: A sound row of codes stops an import under a header that has a digit](bug-dusk6b-a-row-that-could-be-a-header.md) | 2027-01-10 | Open |
| [Edge1: A watch missed the delete of the edge's own write](bug-edge1-watch-misses-a-delete.md) | 2027-01-09 | Fixed |
| [Edge10: One bad byte in an edge's log ended its sessions](bug-edge10-bad-byte-ends-sessions.md) | 2027-01-09 | Fixed |
| [Edge11: The export of a running edge found damage that was not there](bug-edge11-export-finds-false-damage.md) | 2027-01-09 | Fixed |
| [Edge12: An edge could not start on a full disk](bug-edge12-no-start-on-a-full-disk.md) | 2027-01-09 | Fixed |
| [Edge13: An export dropped the writes after a damaged one, and exited with 0](bug-edge13-export-drops-later-writes.md) | 2027-01-09 | Fixed |
| [Edge14: An edge deleted its own write when its only member was restored](bug-edge14-lone-member-restored.md) | 2027-01-09 | Fixed |
| [Edge14b: A tablet drops its own save when its only member is restored](bug-edge14b-tablet-drops-a-save-after-a-restore.md) | 2027-01-09 | Fixed |
| [Edge14c: An edge's delete is undone when every member is restored](bug-edge14c-delete-lost-with-every-member.md) | 2027-01-09 | Fixed |
| [Edge15: One bad bit in the state stopped an edge, and emptied its export](bug-edge15-state-table-strands-the-outbox.md) | 2027-01-09 | Fixed |
| [Edge16: A batch with long keys could never be remade](bug-edge16-note-too-long.md) | 2027-01-09 | Fixed |
| [Edge2: A scan left out the records that were yet to be copied](bug-edge2-scan-skips-unfilled-keys.md) | 2027-01-09 | Fixed |
| [Edge3: An emptied outbox gave no room back](bug-edge3-emptied-outbox-keeps-its-room.md) | 2027-01-09 | Fixed |
| [Edge4: An edge that its outbox had filled could not compare](bug-edge4-full-edge-cannot-compare.md) | 2027-01-09 | Fixed |
| [Edge4b: A full edge stays full if others have written much meanwhile](bug-edge4b-full-edge-with-many-keys.md) | 2027-01-09 | Open |
| [Edge5: After its parent's removal, an edge's writes waited for any absent member](bug-edge5-heir-waits-for-everyone.md) | 2027-01-09 | Fixed |
| [Edge6: An edge never left a parent whose disk was full](bug-edge6-stays-with-a-full-parent.md) | 2027-01-09 | Fixed |
| [Edge7: An edge kept every replaced value of a document](bug-edge7-replaced-values.md) | 2027-01-09 | Fixed |
| [Edge8: A backlog hardly crossed a slow line](bug-edge8-backlog-on-a-slow-line.md) | 2027-01-09 | Fixed |
| [Edge8b: An edge's large write never crossed a line under 4 kB/s](bug-edge8b-large-write-on-a-slow-line.md) | 2027-01-09 | Fixed |
| [Edge9: A member that caught up never collapsed a document](bug-edge9-never-collapsed.md) | 2027-01-09 | Fixed |
| [Erase1: Deleted names stayed in the compression dictionaries](bug-erase1-deleted-names-stay-in-the-dictionaries.md) | 2027-01-10 | Fixed |
| [Expiry1: Sightings forgave a stuck member](bug-expiry1-sightings-forgive.md) | 2027-01-05 | Fixed |
| [Extreme1: An edge's losing `$max` cuts the best value that survives](bug-extreme1-edge-cuts-for-a-lost-value.md) | 2027-01-09 | Fixed |
| [Feed1: A feed whose edits had gone looked empty](bug-feed1-gone-history-looked-empty.md) | 2027-01-10 | Fixed |
| [Field1: The test of a run across machines failed on a starved machine](bug-field1-start-chosen-too-soon.md) | 2027-01-09 | Fixed |
| [Folds1: A counter that release 1.0 has folded can still lose its total](bug-folds1-old-folds.md) | 2027-01-05 | Fixed |
| [Forks1: Writes that nobody can compare were dropped, and may now show twice](bug-forks1-trail-out-of-reach.md) | 2027-01-05 | Replaced by [finding forks](../forks.md) |
| [Forks10: A third life that loses its store finds its twin taken](bug-forks10-third-life.md) | 2027-01-06 | Replaced by [finding forks](../forks.md) |
| [Forks11: A counter comes out short after a second life is recovered](bug-forks11-set-after-a-recovered-life.md) | 2027-01-06 | Fixed |
| [Forks12: A removal of another life's write is dropped where no trail can judge it](bug-forks12-removal-that-no-trail-can-judge.md) | 2027-01-06 | Replaced by [finding forks](../forks.md) |
| [Forks13: A life that was recovered in doubt did not replace its own writes](bug-forks13-own-removals-in-doubt.md) | 2027-01-06 | Fixed |
| [Forks14: Two recovered lives shared a twin, and one lost its increments](bug-forks14-two-lives-under-one-twin.md) | 2027-01-06 | Fixed |
| [Forks15: A setting that was left in place answered a later doubt](bug-forks15-word-left-in-place.md) | 2027-01-06 | Fixed |
| [Forks16: An origin that was retired in format 1 had no digest to compare](bug-forks16-no-digest-after-retirement.md) | 2027-01-06 | Replaced by [finding forks](../forks.md) |
| [Forks17: Gaps in the trails were not filled in format 1, and those of release 1.0 never](bug-forks17-gaps-in-format-1.md) | 2027-01-06 | Fixed |
| [Forks18: A copied folder kept its edits in doubt if its store was lost too](bug-forks18-copied-folder-without-its-store.md) | 2027-01-06 | Fixed |
| [Forks19: A holder of edits in doubt refused links without saying why](bug-forks19-holder-without-a-condition.md) | 2027-01-06 | Replaced by [finding forks](../forks.md) |
| [Forks2: Damage after a rename uncovers trails and queue entries under their old names](bug-forks2-old-names-uncovered.md) | 2027-01-05 | Fixed |
| [Forks20: An old name in the trimming queue removed the other life's value](bug-forks20-old-name-trims-a-value.md) | 2027-01-06 | Fixed |
| [Forks21: An old name stayed in the trimming queue if it was uncovered during a state delta](bug-forks21-old-name-during-a-state-delta.md) | 2027-01-06 | Fixed |
| [Forks22: A recovered delete missed a copy that came in the same group](bug-forks22-copy-in-the-same-group.md) | 2027-01-06 | Fixed |
| [Forks23: An image that was recovered again brought back edits from before the operator's time](bug-forks23-image-recovered-again.md) | 2027-01-06 | Fixed |
| [Forks24: A repair keeps a renamed branch's old name, and loses the other life's write](bug-forks24-repair-keeps-an-old-name.md) | 2027-01-06 | Fixed |
| [Forks25: A recovered overwrite took the original at a member that lagged, and left the copy](bug-forks25-lagging-member-holds-the-original.md) | 2027-01-06 | Fixed |
| [Forks26: A rename without trails counts a shared sum twice](bug-forks26-rename-without-the-shared-sum.md) | 2027-01-06 | Replaced by [finding forks](../forks.md) |
| [Forks27: A rename left the offsets of a wide document as they were](bug-forks27-rename-of-a-wide-document.md) | 2027-01-06 | Fixed |
| [Forks28: Edit recovery judged a log again after its proof had gone](bug-forks28-log-judged-again.md) | 2027-01-06 | Fixed |
| [Forks3: Edit recovery drops another life's writes that it cannot judge at once](bug-forks3-recovery-before-the-trails.md) | 2027-01-05 | Fixed |
| [Forks4: Past the trails, only its author finds a fork](bug-forks4-branch-without-its-author.md) | 2027-01-05 | Replaced by [finding forks](../forks.md) |
| [Forks5: A search of the trails ended before the install that had asked for it](bug-forks5-search-during-an-install.md) | 2027-01-05 | Fixed |
| [Forks6: A resumed machine that dies before it misses its peers looks like an old disk](bug-forks6-resumed-and-cut-at-once.md) | 2027-01-05 | Fixed |
| [Forks7: A branch that was renamed twice got its old name back](bug-forks7-renamed-back.md) | 2027-01-05 | Fixed |
| [Forks8: Ordinary faults were taken for a resumed machine](bug-forks8-doubt-after-ordinary-faults.md) | 2027-01-05 | Fixed |
| [Forks9: A resumed machine that loses its log, and then its store, drops its writes](bug-forks9-log-and-then-store.md) | 2027-01-05 | Fixed |
| [Gantry1: A wrong clock let a removed member's delete spread](bug-gantry1-wrong-clock-lets-a-thief-in.md) | 2027-01-09 | Fixed |
| [Gantry2: The feed lacked the removal that a salvaged `$max` followed](bug-gantry2-salvaged-max-hides-a-removal.md) | 2027-01-09 | Fixed |
| [Gantry3: Forced salvages of two folders across a cut bring a deleted value back](bug-gantry3-forced-salvages-undo-a-delete.md) | 2027-01-10 | Fixed |
| [Gantry3b: Forced salvages across a cut undo a removal that the later one cannot name](bug-gantry3b-a-removal-that-no-folder-can-name.md) | 2027-01-10 | Open |
| [Gantry4: A log that could not be removed raised `log_unreadable` for good](bug-gantry4-half-removed-log-seems-unreadable.md) | 2027-01-09 | Fixed |
| [Gantry5: A state delta waits for the absent keepers of a removed member's hashes](bug-gantry5-removed-members-hashes-are-awaited.md) | 2027-01-09 | Fixed |
| [Gantry6: A salvage failed at a store with a bad inode](bug-gantry6-salvage-fails-at-a-bad-store-inode.md) | 2027-01-09 | Fixed |
| [Gate1: Repeating a finished removal let a retired disk back in](bug-gate1-repeated-removal.md) | 2027-01-09 | Fixed |
| [Gate2: A revoked token could end an old disk's wait](bug-gate2-revoked-token-ends-a-wait.md) | 2027-01-09 | Fixed |
| [Gate3: A removal, a scrub and a backup ignored their bodies](bug-gate3-ignored-bodies.md) | 2027-01-09 | Fixed |
| [Gate4: Two members could have one address](bug-gate4-one-address-spelled-twice.md) | 2027-01-09 | Fixed |
| [Gate5: A provider's encryption key checked signatures](bug-gate5-key-ops.md) | 2027-01-09 | Fixed |
| [Gate6: A person named with dots could not be blocked](bug-gate6-a-name-of-dots.md) | 2027-01-09 | Fixed |
| [Gate7: An edge's status showed any token its prefixes](bug-gate7-an-edges-prefixes.md) | 2027-01-09 | Fixed |
| [Gate8: An edge could not read what root had allowed](bug-gate8-a-strict-umask.md) | 2027-01-09 | Fixed |
| [Gate9: One page of the feed could read the whole log](bug-gate9-unbounded-page.md) | 2027-01-09 | Fixed |
| [Guide1: Deleted documents that had counters are never trimmed](bug-guide1-deleted-counters.md) | 2027-01-09 | Fixed |
| [Guide1b: A deleted counter stays if an edge changed it, or a start that crashed](bug-guide1b-counters-of-crashed-starts.md) | 2027-01-10 | Open |
| [Halt1: Spares expired before their site could learn of a restore](bug-halt1-spares-expire-before-the-news.md) | 2027-01-09 | Fixed |
| [Halt3: An edge that its own writes had filled stayed full](bug-halt3-an-edges-own-writes-keep-it-full.md) | 2027-01-09 | Fixed |
| [Halt4: A tablet that saves to many keys have filled may pull nothing more](bug-halt4-a-full-tablet-pulls-nothing.md) | 2027-01-09 | Open |
| [Halt5: An edge's write leaves a value that only the context of a member's lost edit had seen](bug-halt5-a-members-edit-with-an-old-context.md) | 2027-01-09 | Open |
| [Holes1: A hole could never be mended once its unreadable table was lost](bug-holes1-awaited-block.md) | 2027-01-05 | Fixed |
| [Holes10: A disk that takes no writes made no link once its trails were damaged](bug-holes10-trails-that-are-never-mended.md) | 2027-01-05 | Fixed |
| [Holes11: A full or read-only disk with damaged trails hid a fork](bug-holes11-head-taken-on-trust.md) | 2027-01-05 | Fixed |
| [Holes12: A pass over the log skipped a member's own edits when the window was empty](bug-holes12-pass-over-an-empty-window.md) | 2027-01-06 | Fixed |
| [Holes13: a survey stood though a block had come back, and a repair undid its removals](bug-holes13-survey-without-a-block.md) | 2027-01-06 | Fixed |
| [Holes14: a repair of some of a block's keys gave up the only good copy of the rest](bug-holes14-repair-of-part-of-a-block.md) | 2027-01-06 | Fixed |
| [Holes15: a bad sector at a table's end gave up every block that its partition awaited](bug-holes15-last-sector-of-a-table.md) | 2027-01-06 | Fixed |
| [Holes16: two sectors that fail for a moment make a member refuse every key, until a loss is accepted](bug-holes16-both-copies-for-a-moment.md) | 2027-01-06 | Fixed |
| [Holes17: release 1.0 forgot the lost blocks of a table in parts, and deleted values came back](bug-holes17-table-in-parts-at-release-1-0.md) | 2027-01-06 | Fixed |
| [Holes18: A block that failed just as its compaction ended left a hole for good](bug-holes18-block-that-fails-once-rewritten.md) | 2027-01-06 | Fixed |
| [Holes19: a repair that ended during a compaction brought a deleted value back](bug-holes19-repair-during-a-compaction.md) | 2027-01-06 | Fixed |
| [Holes2: Edits that a hole had lost counted as held](bug-holes2-holes-counted-as-copies.md) | 2027-01-05 | Fixed |
| [Holes20: a walk passed over a block of which the store had no hole](bug-holes20-gap-with-no-hole.md) | 2027-01-06 | Fixed |
| [Holes21: Damage in many places takes a call for each, so its repair misses the bound](bug-holes21-a-call-for-each-range.md) | 2027-01-06 | Fixed |
| [Holes22: A table that is repaired in very many places is given up, though the disk can read it again](bug-holes22-too-many-parts.md) | 2027-01-06 | Fixed |
| [Holes23: a read that met damage waited for a compaction that lacked room](bug-holes23-damage-waits-for-a-compaction.md) | 2027-01-06 | Fixed |
| [Holes24: A compaction that could not fit kept a member damaged and full](bug-holes24-compaction-takes-the-room-of-a-repair.md) | 2027-01-09 | Fixed |
| [Holes3: An old disk's write in a lost range can leave replicas that differ](bug-holes3-old-write-in-a-lost-range.md) | 2027-01-05 | Fixed |
| [Holes4: A hole that has spread takes in the only good copy too](bug-holes4-late-good-copy.md) | 2027-01-06 | Fixed |
| [Holes5: A tombstone that damage had uncovered was counted for ever](bug-holes5-uncovered-tombstone.md) | 2027-01-05 | Fixed |
| [Holes6: A member none of whose tables can be read never starts](bug-holes6-no-table-can-be-read.md) | 2027-01-05 | Fixed |
| [Holes7: A pieced copy undid the removals of a state delta that was staged before the damage](bug-holes7-delta-staged-before-the-damage.md) | 2027-01-05 | Fixed |
| [Holes8: A survey outlived a run of release 1.0, which keeps no removals](bug-holes8-survey-outlives-release-1-0.md) | 2027-01-05 | Fixed |
| [Holes9: A read-only disk did not start if both copies of a small table were damaged](bug-holes9-read-only-disk-with-a-table-lost-twice.md) | 2027-01-05 | Fixed |
| [Hulk1: A second salvage overwrote the first one's list](bug-hulk1-second-salvage-overwrites-the-list.md) | 2027-01-09 | Fixed |
| [Hulk2: The feed named no author for the removals and increments of a salvaged folder of 1.x](bug-hulk2-old-log-gives-no-authors.md) | 2027-01-09 | Fixed |
| [Hulk3: A counter that no unsent edit had touched held back a backup's unsent edits](bug-hulk3-converted-sum-holds-back-a-backup.md) | 2027-01-09 | Fixed |
| [Hulk4: A lost `log/synced` stops no start, and a salvage bars no import](bug-hulk4-witness-and-export-leads.md) | 2027-01-09 | In force |
| [Hulk5: A bad inode of the folder `store` or `log` stops a site](bug-hulk5-bad-inode-of-the-store-or-the-log.md) | 2027-01-09 | Open |
| [Joiner1: A member whose addition failed halfway has no name for a removed founder](bug-joiner1-removed-founder-has-no-name.md) | 2027-01-09 | Fixed |
| [K1: One bad bit at a hub stopped sound depots, and spread to them](bug-k1-damaged-hub.md) | 2027-01-05 | Fixed |
| [K11: reads hang if the disk fills during an install](bug-k11-reads-hang-in-an-install.md) | 2027-01-05 | Fixed |
| [K12: An identity that was never declared was a member that nobody could see or remove](bug-k12-undeclared-identity.md) | 2027-01-05 | Fixed |
| [K13: `import --skip-existing` left out a value of the file](bug-k13-skip-existing.md) | 2027-01-05 | Fixed |
| [K14: A set left the increment that its own context had seen](bug-k14-context-of-an-increment.md) | 2027-01-05 | Fixed |
| [K3: After a bad bit in its log, a depot answered without writes that it could read](bug-k3-recovered-edits-hidden.md) | 2027-01-05 | Fixed |
| [K4, A2: After a bad bit in the log, a retry wrote again](bug-k4-retry-after-damaged-log.md) | 2027-01-05 | Fixed |
| [K5: An expired member with no room to resync never sent its writes](bug-k5-refused-member-keeps-edits.md) | 2027-01-05 | Fixed |
| [K6: A rolled-back disk on slow links answered before its neighbours had](bug-k6-slow-links-at-a-start.md) | 2027-01-05 | Fixed |
| [K7: A removed member served deleted records to revoked tokens](bug-k7-removed-member-serves.md) | 2027-01-05 | Fixed |
| [K8: A revocation never reached a member whose disk was full](bug-k8-revocation-and-full-disk.md) | 2027-01-05 | Fixed |
| [K9: Replicas differ when both branches of a fork are renamed](bug-k9-both-branches-renamed.md) | 2027-01-05 | Fixed |
| [Keep1: A resumed edge made an unsent write twice, or lost a new one](bug-keep1-resumed-edge-doubles-or-loses.md) | 2027-01-09 | Fixed |
| [Keep2: An empty site fills across a cut, if nobody in reach knows of its last visit](bug-keep2-a-visit-that-nobody-in-reach-knows-of.md) | 2027-01-09 | Open |
| [Keep3: One value whose dictionary was lost stopped an edge's whole view](bug-keep3-lost-dictionary-stops-an-edge.md) | 2027-01-09 | Fixed |
| [Kiosk1: Go's UpdateDoc took a cleared struct that it could not find for a removal](bug-kiosk1-a-cleared-struct-was-taken-for-a-removal.md) | 2027-01-10 | Fixed |
| [Kiosk10: A tablet from a backup makes a keyed save twice](bug-kiosk10-a-restored-tablet-makes-a-repeat-twice.md) | 2027-01-10 | Open |
| [Kiosk11: Go's UpdateDoc refused every update of a document that lacked a struct with a Counter](bug-kiosk11-a-counter-kept-a-zero-struct-in.md) | 2027-01-10 | Fixed |
| [Kiosk12: A tablet's reading was thinned for better ones that a restore had set aside](bug-kiosk12-a-reading-was-thinned-for-emptied-ones.md) | 2027-01-10 | Fixed |
| [Kiosk12b: An edge lost a `$max` that it sent again, for better ones that it did not](bug-kiosk12b-an-edge-thinned-for-orphans.md) | 2027-01-10 | Fixed |
| [Kiosk13: A tablet's two streams waited for each other after their home lost its disk](bug-kiosk13-two-streams-waited-for-each-other.md) | 2027-01-10 | Fixed |
| [Kiosk14: An edge's two streams waited for each other after their home lost its disk](bug-kiosk14-two-streams-waited-for-each-other.md) | 2027-01-10 | Fixed |
| [Kiosk2: Go's UpdateDoc gave an element's undeclared fields to another](bug-kiosk2-undeclared-fields-went-to-another-element.md) | 2027-01-10 | Fixed |
| [Kiosk2b: Go's UpdateDoc takes edits that look like one removal or insertion for that](bug-kiosk2b-edits-that-look-like-a-removal.md) | 2027-01-10 | Fixed |
| [Kiosk3: A tablet's limit on spares dropped a delete, and kept the put before it](bug-kiosk3-a-put-outlasted-its-delete-among-spares.md) | 2027-01-10 | Fixed |
| [Kiosk3b: A tablet's put can outlast its delete, if its stream is called stable later](bug-kiosk3b-a-put-becomes-stable-after-its-delete.md) | 2027-01-10 | Open |
| [Kiosk4: An evicted tablet took a repeat while the first save was still on its way](bug-kiosk4-a-repeat-overtook-an-evicted-push.md) | 2027-01-10 | Fixed |
| [Kiosk4b: A push that arrives after an evicted tablet has given up on it is made beside its repeat](bug-kiosk4b-a-push-that-outlives-its-page.md) | 2027-01-10 | Open |
| [Kiosk5: A tablet's one remake made every later save in doubt too](bug-kiosk5-one-remake-made-every-later-save.md) | 2027-01-10 | Fixed |
| [Kiosk6: A tablet cannot take back a prefix that does not fit](bug-kiosk6-a-prefix-that-does-not-fit.md) | 2027-01-10 | Open |
| [Kiosk7: An edge listed as lost an increment that the members had](bug-kiosk7-an-increment-was-listed-as-lost.md) | 2027-01-10 | Fixed |
| [Kiosk9: Go's UpdateDoc dropped an edit that was made through a type's own index](bug-kiosk9-an-edit-through-an-index-was-dropped.md) | 2027-01-10 | Fixed |
| [Known1: One push erased another edge's later writes](bug-known1-forged-bans.md) | 2027-01-09 | Fixed |
| [Known10: A salvage showed half a batch](bug-known10-salvaged-sum-has-half-a-batch.md) | 2027-01-09 | Fixed |
| [Known11: One bad bit in an outbox stranded every later write](bug-known11-one-bit-strands-the-outbox.md) | 2027-01-09 | Fixed |
| [Known12: A removal overtook the leaver's edits](bug-known12-removal-overtakes-the-leavers-edits.md) | 2027-01-09 | Fixed |
| [Known13: A retry counted twice across a new disk](bug-known13-retry-across-a-new-disk.md) | 2027-01-09 | Fixed |
| [Known13b: A retry is made twice on a founder's folder that is installed again](bug-known13b-retry-on-a-founding-folder.md) | 2027-01-09 | Fixed |
| [Known14: One token's idempotency key swallowed another's write](bug-known14-anothers-idempotency-key.md) | 2027-01-09 | Fixed |
| [Known15: A compaction that did not fit blocked repair](bug-known15-compaction-holds-the-reserve.md) | 2027-01-09 | Fixed |
| [Known15b: A full member that is far behind cannot repair, and says that no copy is good](bug-known15b-full-and-far-behind.md) | 2027-01-09 | Fixed |
| [Known16: Two salvages at once doubled every value](bug-known16-two-salvages-at-once.md) | 2027-01-09 | Fixed |
| [Known16b: Forced salvages on both sides of a cut double the values](bug-known16b-forced-salvages-across-a-cut.md) | 2027-01-09 | Fixed |
| [Known16c: A value that was salvaged twice shows twice until it is swept](bug-known16c-doubles-show-until-swept.md) | 2027-01-09 | Fixed |
| [Known17: A new disk copied a member that was removed by force](bug-known17-a-new-disk-copies-a-thief.md) | 2027-01-09 | Fixed |
| [Known17b: A restored disk passes on the edits of a member that was removed by force](bug-known17b-a-restored-disk-copies-a-thief.md) | 2027-01-09 | Fixed |
| [Known19: An old image answered while its slow line was connecting](bug-known19-greeting-on-a-slow-line.md) | 2027-01-09 | Fixed |
| [Known1b: A forged push erased another edge's unsent writes once their home could not vouch for them](bug-known1b-forged-bans-without-a-home.md) | 2027-01-09 | Fixed |
| [Known2: An edge answered from a folder that it knew was a copy](bug-known2-copied-edge-answers.md) | 2027-01-09 | Fixed |
| [Known20: One flipped bit turned off a schema that had not been used](bug-known20-unused-schema-has-no-copy.md) | 2027-01-09 | Fixed |
| [Known21: With 1,024 open files, saves hang](bug-known21-tables-take-every-descriptor.md) | 2027-01-09 | Fixed |
| [Known22: A home never made increments that edges had acknowledged](bug-known22-sums-of-two-edges.md) | 2027-01-09 | Fixed |
| [Known3: An expired member showed a deleted value beside its successor](bug-known3-trimmed-delete.md) | 2027-01-09 | Fixed |
| [Known3b: An expired member shows a deleted value if it has all of a context's witnesses](bug-known3b-delete-before-eight-witnesses.md) | 2027-01-09 | Fixed |
| [Known4: An edge's write waited for its dead home](bug-known4-write-waits-for-a-dead-home.md) | 2027-01-09 | Fixed |
| [Known5: An edge showed its pending write beside the one that replaced it](bug-known5-pending-beside-its-replacement.md) | 2027-01-09 | Fixed |
| [Known6: A lost disk passed for a new member](bug-known6-excused-debut.md) | 2027-01-09 | Fixed |
| [Known7: A context dropped its bans past 128 kB](bug-known7-dropped-bans.md) | 2027-01-09 | Fixed |
| [Known7b: Replaced fields show for a while inside a removed object](bug-known7b-hashed-bans-in-a-removed-object.md) | 2027-01-09 | Fixed |
| [Known8: Sessions and retries vouched for a write that was given up](bug-known8-give-up-keeps-sessions.md) | 2027-01-09 | Fixed |
| [Known9: Whole tables were written off with their manifests](bug-known9-tables-without-a-manifest.md) | 2027-01-09 | Fixed |
| [Lab1: A benchmark that missed the bound on convergence exited with 0](bug-lab1-missed-bound-exits-0.md) | 2027-01-05 | Fixed |
| [Label1: A salvage loses the writes of a member that was added later](bug-label1-copy-bans-itself.md) | 2027-01-08 | Fixed |
| [Lamp1: A store that was compacted during an absence was not compacted after it](bug-lamp1-no-compaction-after-an-absence.md) | 2027-01-10 | Fixed |
| [Lamp2: A CSV's count is doubled at a member whose lines have a steady delay](bug-lamp2-import-beyond-a-long-line.md) | 2027-01-10 | Open |
| [Lamp3: A member that was refilled while another was excused can give way to that one's old backup](bug-lamp3-a-refilled-disk-ties-with-a-backup.md) | 2027-01-10 | Open |
| [Lamp4: A restart forgets that a quiet store is worth compacting](bug-lamp4-a-restart-forgets-the-garbage.md) | 2027-01-10 | Open |
| [Last1: An emptied spare is neither sent nor kept](bug-last1-emptied-spare-is-no-orphan.md) | 2027-01-09 | Fixed |
| [Last2: An import at an edge doubles a count just after its parent is cut off](bug-last2-import-at-an-edge-after-a-cut.md) | 2027-01-09 | Fixed |
| [Last3: A restart during the first fill waits for a stranger](bug-last3-restart-during-the-first-fill.md) | 2027-01-09 | Fixed |
| [Last4: A lost view stops the outbox while another parent is down](bug-last4-empty-clock-passes-for-a-new-disk.md) | 2027-01-09 | Fixed |
| [Last5: A write that was set aside is made after a restore](bug-last5-set-aside-write-made-after-a-restore.md) | 2027-01-09 | Fixed |
| [Last6: With long rounds, an import in a large cluster never begins](bug-last6-import-with-long-rounds.md) | 2027-01-09 | Fixed |
| [Greeting1: A starting edge holds a keyed write for 30 seconds if its parent is behind it](bug-greeting1-a-keyed-write-waits-for-a-parent-that-is-behind.md) | 2027-01-10 | Open |
| [Latch1: An edge on an old image ignores its only living parent, if a dead one had shown it more](bug-latch1-an-old-image-ignores-its-only-parent.md) | 2027-01-10 | Open |
| [Latch2: Go's UpdateDoc dropped a zero that was set over a conflict, beside a Counter at 0](bug-latch2-a-zero-over-a-conflict-beside-a-counter.md) | 2027-01-10 | Fixed |
| [Latch3: After a restore sets one save aside, a tablet sends its readings in quadratic time](bug-latch3-readings-are-not-thinned-after-a-set-aside.md) | 2027-01-10 | Open |
| [Late1: A refilled edge left its parent of release 2.0 for a cut-off one](bug-late1-refilled-edge-leaves-an-older-parent.md) | 2027-01-09 | Fixed |
| [Late2: An edge on a small disk fills with its own garbage](bug-late2-edge-full-of-garbage.md) | 2027-01-09 | Fixed |
| [Late3: A refilled edge took a cut-off parent for its last](bug-late3-cut-off-parent-taken-for-the-last.md) | 2027-01-09 | Fixed |
| [Late4: A heading with CR LF names another field than it did in 2.0](bug-late4-heading-with-a-line-break.md) | 2027-01-09 | Fixed |
| [Late5: A copied edge insisted on a parent that refused it](bug-late5-copied-edge-insists-on-a-parent-behind-it.md) | 2027-01-09 | Fixed |
| [Lead1: Setting writes aside lost a reading that was made](bug-lead1-thinned-for-values-set-aside.md) | 2027-01-09 | Fixed |
| [Lead10: A busy key kept a former parent as its home](bug-lead10-busy-key-keeps-its-home.md) | 2027-01-09 | Fixed |
| [Lead11: After an unblock, a replaced increment counted again](bug-lead11-unblock-drops-offsets.md) | 2027-01-09 | Fixed |
| [Lead12: One deleted document stopped the repair of damage](bug-lead12-large-header.md) | 2027-01-09 | Fixed |
| [Lead13: Four waiting streams starved the rest](bug-lead13-starved-streams.md) | 2027-01-09 | Fixed |
| [Lead14: An empty DEPOT_TOKEN had every right](bug-lead14-empty-token.md) | 2027-01-09 | Fixed |
| [Lead15: After a give-up, a made write passed for unmade](bug-lead15-dead-version-taken-for-proof.md) | 2027-01-09 | Fixed |
| [Lead16: After a set-aside, a write had removed a value that it never saw](bug-lead16-hearsay-of-an-unseen-version.md) | 2027-01-09 | Fixed |
| [Lead16b: After a set-aside, a replaced value showed beside a later one](bug-lead16b-spared-hearsay-shows.md) | 2027-01-09 | Fixed |
| [Lead17: Half a character in a report stopped a tablet's pulls](bug-lead17-split-surrogate.md) | 2027-01-09 | Fixed |
| [Lead18: A label past 2^53 blocked a tablet's outbox](bug-lead18-counter-past-2-to-the-53.md) | 2027-01-09 | Fixed |
| [Lead18b: A label past 2^53 that release 2.0 stored still blocks a tablet](bug-lead18b-a-stored-label-blocks-a-tablet.md) | 2027-01-09 | Fixed |
| [Lead19: After 64 starts, an edge showed a replaced value beside its own](bug-lead19-oldest-ancestor-dropped.md) | 2027-01-09 | Open |
| [Lead2: An old --remake brought back a deleted value](bug-lead2-old-remake.md) | 2027-01-09 | Fixed |
| [Lead20: An edge that was restored with its link up doubled a retry](bug-lead20-restored-edge-doubles-a-retry.md) | 2027-01-09 | Fixed |
| [Lead21: Any issuer could make an administrator](bug-lead21-any-issuer-gives-admin.md) | 2027-01-09 | Fixed |
| [Lead22: Edits of other keys starved a batch that asked for existence](bug-lead22-condition-and-other-keys.md) | 2027-01-09 | Fixed |
| [Lead23: After a give-up, an edge discarded its write's only copy](bug-lead23-give-up-discards-only-copy.md) | 2027-01-09 | Fixed |
| [Lead24: A watch missed a change when a prefix was dropped and restored](bug-lead24-watch-and-prefixes.md) | 2027-01-09 | Fixed |
| [Lead25: A salvage listed deleted values as given up](bug-lead25-deleted-values-listed-as-given-up.md) | 2027-01-09 | Fixed |
| [Lead26: A revocation waited for an edge's comparison](bug-lead26-revocation-behind-records.md) | 2027-01-09 | Fixed |
| [Lead27: A slow line hid how far a member was behind](bug-lead27-slow-line-hides-lag.md) | 2027-01-09 | Fixed |
| [Lead28: Equal values were refused as too many conflicts](bug-lead28-equal-values.md) | 2027-01-09 | Fixed |
| [Lead3: A migrated idempotency key answered another request](bug-lead3-migrated-key-answers-any-request.md) | 2027-01-09 | Fixed |
| [Lead3b: A migrated idempotency key answers another request that has an old context](bug-lead3b-old-context-under-a-migrated-key.md) | 2027-01-09 | Fixed |
| [Lead4: An edge deleted the last copies of a member's lost writes](bug-lead4-edge-deletes-last-copies.md) | 2027-01-09 | Fixed |
| [Lead5: An import at a member that was behind doubled a counter](bug-lead5-import-at-a-member-that-is-behind.md) | 2027-01-09 | Fixed |
| [Lead5b: An import just after a cut doubles a counter](bug-lead5b-import-just-after-a-cut.md) | 2027-01-09 | Fixed |
| [Lead5c: An import of a cut-off depot's export doubles a counter](bug-lead5c-export-of-a-cut-off-depot.md) | 2027-01-09 | Fixed |
| [Lead6: An edge that had recovered its log remade writes in doubt](bug-lead6-recovery-forgets-doubt.md) | 2027-01-09 | Fixed |
| [Lead7: An edge that restarted often kept its retries in doubt for ever](bug-lead7-doubt-outlasts-restarts.md) | 2027-01-09 | Fixed |
| [Lead8: A removed member vouched that another's disk may go](bug-lead8-leavers-vouch-for-each-other.md) | 2027-01-09 | Fixed |
| [Lead9: One bit after a large salvage damaged every member](bug-lead9-large-salvage-has-one-copy.md) | 2027-01-09 | Fixed |
| [Line1: A state delta went on without a keeper that was in reach through others](bug-line1-keeper-that-cannot-be-called.md) | 2027-01-09 | Fixed |
| [Logs1: A retry wrote again after its first attempt had come back from a peer](bug-logs1-retry-after-a-lost-disk.md) | 2027-01-05 | Fixed |
| [Logs2: A browser repeated a write that called itself a first attempt](bug-logs2-browser-repeats-a-first-attempt.md) | 2027-01-05 | Fixed |
| [Logs3: A full disk lost the idempotency records of a log that was set aside](bug-logs3-records-lost-on-a-full-disk.md) | 2027-01-05 | Fixed |
| [Logs4: A page was told that a write was refused, though it had been made](bug-logs4-refusal-of-a-repeat.md) | 2027-01-05 | Fixed |
| [Logs5: A member cannot start with a damaged log and no room at all](bug-logs5-damaged-log-and-no-room.md) | 2027-01-05 | Fixed |
| [Logs6: Idempotency records never expire at a member that keeps restarting](bug-logs6-restarts-keep-records.md) | 2027-01-05 | Fixed |
| [Logs7: A page took disk_full for proof that its write was not made](bug-logs7-full-disk-refuses-a-repeat.md) | 2027-01-05 | Fixed |
| [Logs8: A retry wrote again after another member's backup was restored](bug-logs8-retry-after-a-peers-backup.md) | 2027-01-05 | Fixed |
| [M1: Trimming stopped while writes went on, and nothing said so](bug-m1-reports-never-counted.md) | 2027-01-05 | Fixed |
| [M2: A healthy member stayed expired after a lost disk and a wrong clock](bug-m2-beats-gone-back.md) | 2027-01-05 | Fixed |
| [M3: A stuck member never expired if the others restarted](bug-m3-restarts-forgive.md) | 2027-01-05 | Fixed |
| [M4: A depot that was away for a tenth of the retention was refused](bug-m4-missed-return.md) | 2027-01-05 | Fixed |
| [M5: An expired depot's slow resync stopped all trimming, unnamed](bug-m5-resync-holds-trimming.md) | 2027-01-05 | Fixed |
| [Markers1: An empty object was removed by writes that never saw it](bug-markers1-empty-object-removed-unseen.md) | 2027-01-06 | Fixed |
| [Marks1: A member with a damaged log refused its own contexts once a peer was restored](bug-marks1-damaged-log-taken-for-a-resume.md) | 2027-01-09 | Fixed |
| [Marks2: A member refuses its lost disk's contexts once a backup brings back part of an origin](bug-marks2-origin-that-a-backup-brings-back.md) | 2027-01-09 | Fixed |
| [Member1: A forced removal also removed the replacement of the same name](bug-member1-forced-removal-of-a-replacement.md) | 2027-01-09 | Fixed |
| [Member2: A removed member's calls tripled a restart's wait](bug-member2-refused-calls-prolong-a-start.md) | 2027-01-09 | Fixed |
| [Member2b: A removed member's slow calls prolong a restart's wait](bug-member2b-slow-refused-calls-prolong-a-start.md) | 2027-01-09 | Fixed |
| [Member3: No `Depot-Behind` beyond a neighbour's slow line](bug-member3-behind-a-neighbours-slow-line.md) | 2027-01-09 | Fixed |
| [Member4: A forced removal was noted in another cluster's folder](bug-member4-ban-in-another-cluster.md) | 2027-01-09 | Fixed |
| [Member5: Forced removals that ran at once corrupted identities](bug-member5-removals-at-once.md) | 2027-01-09 | Fixed |
| [Member6: Contexts were refused during a rolling upgrade](bug-member6-contexts-in-a-rolling-upgrade.md) | 2027-01-09 | Fixed |
| [Member7: A second newcomer let an excused disk pass for new](bug-member7-later-newcomer-as-a-witness.md) | 2027-01-09 | Fixed |
| [Member8: An unforced removal found an earlier member of the same name](bug-member8-unforced-removal-of-a-namesake.md) | 2027-01-09 | Fixed |
| [Memory1: Idempotency records and lists of members were in no budget](bug-memory1-retries-and-members.md) | 2027-01-05 | Fixed |
| [Memory2: A small batch held every version of its keys](bug-memory2-batches-hold-their-keys-versions.md) | 2027-01-06 | Fixed |
| [Memory3: Watches, the feed and conditional writes read outside the limits](bug-memory3-reads-outside-the-limits.md) | 2027-01-06 | Fixed |
| [Merge1: An edge's export of orphans had fields that nobody wrote](bug-merge1-placeholders-in-orphans.md) | 2027-01-09 | Fixed |
| [Merge10: A salvage dropped a whole version past a lost batch](bug-merge10-drop-past-a-lost-batch.md) | 2027-01-09 | Fixed |
| [Merge2: A nameless token's idempotency key swallowed another's write](bug-merge2-nameless-tokens.md) | 2027-01-09 | Fixed |
| [Merge3: A salvage removed a field that no salvaged write named](bug-merge3-repeated-cut.md) | 2027-01-09 | Fixed |
| [Merge4: A sound member of release 2.0 refused an upgraded member's contexts](bug-merge4-contexts-beside-2-0.md) | 2027-01-09 | Fixed |
| [Merge5: The retry of a write that was made got a sure refusal](bug-merge5-retry-under-another-name.md) | 2027-01-09 | Fixed |
| [Merge6: The lag of conflicts was too small at the first start on a folder of 2.0](bug-merge6-lag-after-the-upgrade.md) | 2027-01-09 | Fixed |
| [Merge7: The upgrade renamed edges' writes in the feed](bug-merge7-feed-names-across-the-upgrade.md) | 2027-01-09 | Fixed |
| [Merge7b: During an upgrade, two feeds give an edge's write different dots](bug-merge7b-two-dots-during-an-upgrade.md) | 2027-01-09 | Fixed |
| [Merge8: The upgrade's restart forgot that the feed was being read](bug-merge8-upgrade-forgets-readers.md) | 2027-01-09 | Fixed |
| [Merge9: Hashed bans that release 2.0 had stored stopped a tablet](bug-merge9-hashed-paths.md) | 2027-01-09 | Fixed |
| [Net1: A removed member said that its disk may go while it held the only copy](bug-net1-removed-member-holds-the-only-copy.md) | 2027-01-09 | Fixed |
| [Net10: A paused member answered without `Depot-Behind`](bug-net10-pause-hides-depot-behind.md) | 2027-01-09 | Fixed |
| [Net2: A returning pair dropped `Depot-Behind` too soon](bug-net2-pair-drops-depot-behind.md) | 2027-01-09 | Fixed |
| [Net3: A removed member was `ready`](bug-net3-removed-member-is-ready.md) | 2027-01-09 | Fixed |
| [Net4: A short cut of the asker's line threw a transfer away](bug-net4-own-cut-restarts-a-transfer.md) | 2027-01-09 | Fixed |
| [Net4b: A cut that had not yet been noticed threw a transfer away](bug-net4b-cut-not-yet-noticed.md) | 2027-01-09 | Fixed |
| [Net4c: A cut of two or three rounds threw a transfer away](bug-net4c-very-short-cut.md) | 2027-01-09 | Fixed |
| [Net5: An expired member ignored the verdict of one that had joined meanwhile](bug-net5-verdict-of-a-stranger.md) | 2027-01-09 | Fixed |
| [Net6: A restored member called its peer's old address for ever](bug-net6-backup-overrides-an-address.md) | 2027-01-09 | Fixed |
| [Net7: An expired member ended its refusal by copying another](bug-net7-resync-from-an-expired-member.md) | 2027-01-09 | Fixed |
| [Net8: Trimming waited for an expired member, and nobody said so](bug-net8-trimming-waits-for-nobody.md) | 2027-01-09 | Fixed |
| [Net9: A state delta from an expired member never resumed](bug-net9-resume-after-a-retirement.md) | 2027-01-09 | Fixed |
| [O1: A drained member said that its disk could go while it had the only copy of another's writes](bug-o1-drain-leaves-others-writes.md) | 2027-01-05 | Fixed |
| [O10: A certificate that was renewed during a rotation stopped the next start](bug-o10-renewal-during-rotation.md) | 2027-01-05 | Fixed |
| [O11: A joiner never learned who a removed founder was](bug-o11-joiner-and-removed-founders.md) | 2027-01-05 | Fixed |
| [O12: Two removals that crossed left a cluster that could never write again](bug-o12-crossed-removals.md) | 2027-01-05 | Fixed |
| [O13: A folder that ran twice cost a counter its total](bug-o13-folder-runs-twice.md) | 2027-01-05 | Fixed |
| [O14: A scrub said that it found no damage after finding some in the log](bug-o14-scrub-and-the-log.md) | 2027-01-05 | Fixed |
| [O15 D6: Import stopped for good at a document that export wrote](bug-o15-export-that-import-refuses.md) | 2027-01-05 | Fixed |
| [O16: Peers that had restarted did not expose a rolled-back disk](bug-o16-restarted-peers-forget-reports.md) | 2027-01-05 | Fixed |
| [O2: A restore resumed the old store's transfer](bug-o2-transfer-of-another-store.md) | 2027-01-05 | Fixed |
| [O3: There was no unsent line while edits waited in a log that was set aside](bug-o3-unsent-in-a-set-aside-log.md) | 2027-01-05 | Fixed |
| [O4: The install step let in another cluster's records](bug-o4-another-clusters-folder.md) | 2027-01-05 | Fixed |
| [O5: A new member answered from a removed member's folder](bug-o5-another-members-folder.md) | 2027-01-05 | Fixed |
| [O6: A backup from when the founder was alone answered at once](bug-o6-sole-founders-backup.md) | 2027-01-05 | Fixed |
| [O7: A restored disk answered without a peer that was waiting too](bug-o7-waiting-member-left-out.md) | 2027-01-05 | Fixed |
| [O8: A folder that was moved aside and back was trusted](bug-o8-folder-moved-aside-and-back.md) | 2027-01-05 | Fixed |
| [O9: Import added a count to a counter that is in conflict](bug-o9-import-adds-to-a-conflict.md) | 2027-01-05 | Fixed |
| [Oath1: A full tablet called its saves pending, though every member had them](bug-oath1-a-full-tablets-flush-never-returns.md) | 2027-01-09 | Fixed |
| [Oath2: A limited read's context covers what the siblings that it left out had replaced](bug-oath2-a-limited-read-covers-what-others-replaced.md) | 2027-01-10 | Fixed |
| [Oath2b: A limited read's context covers what hidden siblings replaced, at a member that lacks a shown one](bug-oath2b-a-member-that-lacks-the-shown-sibling.md) | 2027-01-10 | Fixed |
| [Oath3: An edge's write leaves a value that a member's lost delete had removed](bug-oath3-a-delete-hides-the-ancestors.md) | 2027-01-09 | Open |
| [Ops1: A converted backup's increments were counted twice](bug-ops1-converted-backup-counted-twice.md) | 2027-01-09 | Fixed |
| [Ops10: A migration asked for room by the square of the counters](bug-ops10-check-asks-too-much-room.md) | 2027-01-09 | Fixed |
| [Ops11: An edge's write kept a crew's removal out of a salvage](bug-ops11-edge-write-hides-a-crews-removal.md) | 2027-01-09 | Fixed |
| [Ops2: A salvage took a sound folder of release 1.1 for a fork](bug-ops2-old-folder-taken-for-a-fork.md) | 2027-01-09 | Fixed |
| [Ops2b: A salvage only lists the unsent edits of a sound folder of release 1.0](bug-ops2b-format-1-taken-for-a-fork.md) | 2027-01-09 | Fixed |
| [Ops2c: A salvage of a folder with no hashes lists a replaced value, and may hold back unsent edits](bug-ops2c-format-1-lists-a-replaced-value.md) | 2027-01-09 | Open |
| [Ops2d: A salvage of format 1 only listed an unsent batch that wrote a key with a replaced value](bug-ops2d-unsent-batch-beside-an-unproved-value.md) | 2027-01-10 | Fixed |
| [Ops3: A salvage dropped index declarations in silence](bug-ops3-salvage-drops-indexes.md) | 2027-01-09 | Fixed |
| [Ops4: The upgrade after going back to 1.0 left every member syncing](bug-ops4-second-upgrade-waits.md) | 2027-01-09 | Fixed |
| [Ops4b: A clock that was set back leaves a second upgrade waiting](bug-ops4b-second-upgrade-after-a-clock-step.md) | 2027-01-09 | Fixed |
| [Ops5: A write at an empty disk never spreads in a generation other than 0](bug-ops5-empty-disk-in-a-later-generation.md) | 2027-01-09 | Fixed |
| [Ops6: A migration left unsent edits with one copy](bug-ops6-migrated-edit-has-one-copy.md) | 2027-01-09 | Fixed |
| [Ops6b: A member that is restored from a backup of 1.x spreads its damage](bug-ops6b-restored-old-backup-cannot-repair.md) | 2027-01-09 | Fixed |
| [Ops6c: A restore on a full disk leaves unsent edits with one copy](bug-ops6c-full-restore-keeps-one-copy.md) | 2027-01-09 | Open |
| [Ops7: Restoring a backup stopped a sound peer](bug-ops7-backup-stops-a-sound-peer.md) | 2027-01-09 | Fixed |
| [Ops7b: A backup that holds a peer's unknown origin stops that peer](bug-ops7b-backup-with-an-unknown-origin.md) | 2027-01-09 | Open |
| [Ops8: One unsent edit stopped every repair at an upgraded member](bug-ops8-migrated-member-cannot-repair.md) | 2027-01-09 | Fixed |
| [Ops9: The feed gave salvaged removals and increments as empty patches](bug-ops9-salvage-feed-has-empty-patches.md) | 2027-01-09 | Fixed |
| [Override1: A disk that is refilled under an override ends in doubt](bug-override1-refill-ends-in-doubt.md) | 2027-01-08 | Fixed |
| [P12: A counter that was made after a loss conflicted with null](bug-p12-new-counter-after-a-loss.md) | 2027-01-05 | Fixed |
| [P13: A refilled disk answered without a write that another member still held](bug-p13-refill-without-its-write.md) | 2027-01-05 | Fixed |
| [P14: An old disk answers while it is cut off](bug-p14-disk-with-no-trace.md) | 2027-01-05 | Withdrawn: a limit |
| [P2: A backup from before an accepted loss kept its edits until a second one](bug-p2-backup-after-a-loss.md) | 2027-01-05 | Fixed |
| [P3: A sound member took another's holes after an acceptance had ended](bug-p3-invitation-outlasts-acceptance.md) | 2027-01-05 | Fixed |
| [P4: An accepted loss undid removals that were in no damaged block](bug-p4-acceptance-undoes-removals.md) | 2027-01-05 | Fixed |
| [P5: The feed listed puts with no value, and moved on](bug-p5-feed-drops-values.md) | 2027-01-05 | Fixed |
| [P6: No edit was called unsent while the only peers had expired](bug-p6-unsent-from-the-watermark.md) | 2027-01-05 | Fixed |
| [P8: The same bad block at two members held back all their edits](bug-p8-two-disks-damaged-alike.md) | 2027-01-05 | Fixed |
| [Partial1: The context of a partial read removed a field that it had not shown](bug-partial1-context-of-a-partial-read.md) | 2027-01-06 | Fixed |
| [Partial2: An increment of a very large document lost the earlier ones](bug-partial2-increment-of-a-partial-read.md) | 2027-01-06 | Fixed |
| [Partial3: A document past 16 MiB refuses a patch that does not make it larger](bug-partial3-patch-of-the-same-size.md) | 2027-01-06 | Fixed |
| [Pledge1: A quiet store stayed at twice its size while a member was away](bug-pledge1-a-quiet-store-keeps-its-garbage.md) | 2027-01-10 | Fixed |
| [Pledge2: A retry with another token was told of a write that was only in memory](bug-pledge2-a-retry-is-told-of-a-write-in-memory.md) | 2027-01-10 | Fixed |
| [Pledge3: While a member is away, a record grows with each start of an edge that writes it](bug-pledge3-edges-ancestors-grow-the-store.md) | 2027-01-10 | Open |
| [Pledge4: An edge's writes wait a minute too long if its home hangs just after an outage](bug-pledge4-home-hangs-just-after-an-outage.md) | 2027-01-10 | Open |
| [Points1: A data race at the start of a removed member](bug-points1-race-at-a-removed-members-start.md) | 2027-01-09 | Fixed |
| [Preload1: The judge took a salvage's delete for an invented edit](bug-preload1-salvage-of-an-unrecorded-key.md) | 2027-01-09 | In force |
| [Probe1: A key refused every write after release 2.0 had taken a joined context](bug-probe1-a-copied-span-refused-every-context.md) | 2027-01-09 | Fixed |
| [Probe2: A cut-off member was confirmed by its one neighbour](bug-probe2-a-neighbour-confirmed-a-cut-off-member.md) | 2027-01-09 | Fixed |
| [Probe3: A field that Go had rounded to 1 stopped every edit with a 1 in it](bug-probe3-a-rounded-field-stopped-other-edits.md) | 2027-01-09 | Fixed |
| [Probe4: A partial read shows a counter's base, and its context does not cover that](bug-probe4-base-outside-a-partial-context.md) | 2027-01-09 | Fixed |
| [Promise1: A damaged member ignored a schema that it had not yet used](bug-promise1-damaged-member-ignores-schema.md) | 2027-01-09 | Fixed |
| [Promise2: After a resync, a conflict with an edge's increment was not listed](bug-promise2-sweep-passes-over-a-conflict.md) | 2027-01-09 | Fixed |
| [Promise3: An edge dropped a write that only its parent held](bug-promise3-write-held-by-one-member.md) | 2027-01-09 | Fixed |
| [Promise4: A document that crossed the limit of entries was missed or repeated](bug-promise4-limit-of-entries-between-pages.md) | 2027-01-09 | Fixed |
| [Promise5: A document is ordered by a value that does not match](bug-promise5-ordered-by-a-value-that-does-not-match.md) | 2027-01-09 | Fixed |
| [Promise6: After a resync, a conflict that a delete had uncovered was not listed](bug-promise6-delete-uncovers-a-conflict.md) | 2027-01-09 | Fixed |
| [Public14: A line that dropped large packets in silence never linked](bug-public14-large-packets-are-dropped.md) | 2027-01-10 | Fixed |
| [Public15: Closed orders slowed the query for open ones](bug-public15-closed-orders-slow-a-query.md) | 2027-01-10 | Fixed |
| [Public18: A CSV with semicolons and decimal points was refused](bug-public18-semicolons-and-decimal-points.md) | 2027-01-10 | Fixed |
| [Public1: Behind the guide's nginx, a backup was cut after 1 GiB](bug-public1-a-large-backup-behind-nginx.md) | 2027-01-09 | Fixed |
| [Public10: A clock that was reset revived expired tokens](bug-public10-reset-clock-revives-tokens.md) | 2027-01-09 | Fixed |
| [Public11: A stuck write had no age once the clock was set back](bug-public11-stuck-write-has-no-age.md) | 2027-01-09 | Fixed |
| [Public12: An edge never said that its certificate was expiring](bug-public12-edge-certificate.md) | 2027-01-09 | Fixed |
| [Public13: A tablet could not see a proxy's 413](bug-public13-unseen-413.md) | 2027-01-09 | Fixed |
| [Public2: A large edge behind nginx never compared again](bug-public2-hashes-over-a-proxys-limit.md) | 2027-01-09 | Fixed |
| [Public3: A former parent's fast clock hid an edge's unsent writes](bug-public3-fast-clock-hides-an-edge.md) | 2027-01-09 | Fixed |
| [Public4: A maintenance page passed for a revocation](bug-public4-a-maintenance-page.md) | 2027-01-09 | Fixed |
| [Public4b: A proxy's bare 204 passes for an administrator's delete](bug-public4b-a-proxys-204.md) | 2027-01-09 | Fixed |
| [Public5: A good key was left out for its unused certificate](bug-public5-key-with-odd-certificate.md) | 2027-01-09 | Fixed |
| [Public6: The guide's nginx refused long tokens and contexts](bug-public6-long-headers-behind-nginx.md) | 2027-01-09 | Fixed |
| [Public7: Behind two of the guide's nginx, streams were held back](bug-public7-two-nginx-held-streams-back.md) | 2027-01-09 | Fixed |
| [Public8: Six watches in one browser stopped every save](bug-public8-six-watches-in-a-browser.md) | 2027-01-09 | Fixed |
| [Public9: The package's script failed if its group existed](bug-public9-group-exists.md) | 2027-01-09 | Fixed |
| [Query1: Queries answered wrongly after a large state delta](bug-query1-stale-keys-not-refused.md) | 2027-01-09 | Fixed |
| [Query2: Indexes took every descriptor, and the member stopped saving](bug-query2-indexes-took-every-descriptor.md) | 2027-01-09 | Fixed |
| [R1: One large write could stop all of a depot's edits on a slow line](bug-r1-large-write-slow-line.md) | 2027-01-05 | Fixed |
| [R2: A depot with a slow disk or line never finished a state delta](bug-r2-slow-transfers.md) | 2027-01-05 | Fixed |
| [R3 K2: With many depots behind NAT, some never got a link](bug-r3-links-behind-nat.md) | 2027-01-05 | Fixed |
| [R5: The only writer was expired](bug-r5-only-writer-expired.md) | 2027-01-05 | Fixed |
| [R7: A depot on a slow line threw away a state delta from every neighbour](bug-r7-trying-every-sender.md) | 2027-01-05 | Fixed |
| [Ranges1: The listed ranges left out lost keys that were not ASCII](bug-ranges1-bounds-cut-in-a-character.md) | 2027-01-06 | Fixed |
| [Ranges2: The audit log said that a refused run had accepted a loss](bug-ranges2-audit-of-a-refused-acceptance.md) | 2027-01-06 | Fixed |
| [Reads1: A hung sync held up a read of a key that was on the disk](bug-reads1-hung-sync-of-another-key.md) | 2027-01-06 | Fixed |
| [Record1: After a restart the lag of conflicts was too small](bug-record1-lag-after-a-restart.md) | 2027-01-09 | Fixed |
| [Record2: A query's fields cut a conflict's object down](bug-record2-fields-cut-a-conflict-down.md) | 2027-01-09 | Fixed |
| [Record3: A linked member read a well-compressed document without its newest fields](bug-record3-compressed-patches.md) | 2027-01-09 | Fixed |
| [Record4: A collapse left the index and the list of conflicts wrong](bug-record4-collapse-and-views.md) | 2027-01-09 | Fixed |
| [Record5: A watch resumed in mid-batch got no reset after a restore](bug-record5-event-id-before-its-state.md) | 2027-01-09 | Fixed |
| [Record6: A replayed removal uncovered a conflict that was never listed](bug-record6-replayed-removal-uncovers-a-conflict.md) | 2027-01-09 | Fixed |
| [Refusals1: Two refusals told of an edit that a crash could take back](bug-refusals1-before-the-sync.md) | 2027-01-05 | Fixed |
| [Regain1: The judge held a watch to a write that was set aside](bug-regain1-judge-owes-a-watch-a-write-set-aside.md) | 2027-01-09 | Fixed |
| [Remade1: An edge's write that is made again outlives its delete](bug-remade1-second-making-outlives-a-delete.md) | 2027-01-08 | Fixed |
| [Remade2: A give-up that also loses edits has an outbox made again](bug-remade2-given-up-receipts-and-lost-edits.md) | 2027-01-08 | Fixed |
| [Remade3: An edge shows what a lost write had replaced, beside its own later write](bug-remade3-ancestor-of-a-lost-write.md) | 2027-01-08 | Fixed |
| [Remade4: An edge can only estimate what a lost write had replaced](bug-remade4-ancestor-that-left-no-trace.md) | 2027-01-08 | Fixed |
| [Remade5: An edge that crashes just after a give-up shows its deleted writes again](bug-remade5-crash-while-learning-of-a-give-up.md) | 2027-01-09 | Fixed |
| [Removals1: A removal shut out the only good copy of damaged records](bug-removals1-only-good-copy.md) | 2027-01-05 | Fixed |
| [Removals2: The status let a disk go that had the last copy of another member's writes](bug-removals2-last-copy-of-anothers-edits.md) | 2027-01-06 | Fixed |
| [Removals3: The status let a disk go whose old log had the last copy of another member's writes](bug-removals3-last-copy-in-a-log-set-aside.md) | 2027-01-06 | Fixed |
| [Removals4: A removed member said that its disk could go after an empty disk had turned it away](bug-removals4-refused-by-an-empty-disk.md) | 2027-01-06 | Fixed |
| [Removals5: A new member waited for one that nobody could remove](bug-removals5-unlisted-member.md) | 2027-01-06 | Fixed |
| [Removals6: A removal by force of a name with a slash added the member](bug-removals6-name-with-a-slash.md) | 2027-01-06 | Fixed |
| [Repairs1: A neighbour that could not be called held up repairs from the rest](bug-repairs1-uncallable-neighbour.md) | 2027-01-05 | Fixed |
| [Rescue1: A given-up range stayed gone though a folder had it whole](bug-rescue1-given-up-range-stays-gone.md) | 2027-01-09 | Open |
| [Rescue2: One flipped bit in each copy of a log block lost all its writes](bug-rescue2-one-bit-in-each-copy.md) | 2027-01-09 | Fixed |
| [Rescue3: An old backup could outrank its cluster by a digest](bug-rescue3-backup-outranks-by-digest.md) | 2027-01-09 | Fixed |
| [Rescue3b: An old disk that passes for current can outrank its cluster](bug-rescue3b-accepted-old-disk-outranks.md) | 2027-01-09 | Fixed |
| [Rescue4: The check of a migration passed a read-only disk, and a restart overstated the lag](bug-rescue4-check-and-lag.md) | 2027-01-09 | Fixed |
| [Resumed1: A state delta joined two branches while a keeper was out of reach](bug-resumed1-state-delta-joins-two-branches.md) | 2027-01-09 | Fixed |
| [Resumed1b: A state delta joins two branches between members that keep no hashes of them](bug-resumed1b-state-delta-between-non-keepers.md) | 2027-01-09 | Fixed |
| [Resumed1c: A state delta joined two branches while a keeper in reach went unasked](bug-resumed1c-keeper-in-reach-goes-unasked.md) | 2027-01-10 | Fixed |
| [Resumed2: A peer's context of one life removed a write of the other](bug-resumed2-context-of-another-life.md) | 2027-01-09 | Fixed |
| [Resumed2b: A context of another life removes a write at a member that cannot judge it](bug-resumed2b-context-that-nobody-can-judge.md) | 2027-01-09 | Fixed |
| [Resumed2c: An edge's write over a lost life of its parent removes a write of the next](bug-resumed2c-edge-over-a-lost-life.md) | 2027-01-10 | Fixed |
| [Resumed3: A second peer's sign of a resume was ignored after a damaged log](bug-resumed3-second-sign-after-a-damaged-log.md) | 2027-01-09 | Fixed |
| [Resumed4: The systemd unit hid the hypervisor's sign of a resume](bug-resumed4-unit-hides-the-vmclock.md) | 2027-01-09 | Fixed |
| [Resumed5: A forked member was told to accept stale data, and a waiting log had no condition](bug-resumed5-advice-beside-a-fork.md) | 2027-01-09 | Fixed |
| [Resumed6: Nothing warned of two machines that ran as one member](bug-resumed6-nothing-warns-of-a-clone.md) | 2027-01-09 | Fixed |
| [Resumed7: A restored member takes a revoked token while it waits](bug-resumed7-restored-member-takes-a-revoked-token.md) | 2027-01-09 | Open |
| [Rollout1: A tablet's repeat of a save that 2.0 made may throw `OutcomeUnknown`](bug-rollout1-a-repeat-across-the-upgrade.md) | 2027-01-09 | Fixed |
| [Rollout2: A member that goes back to 2.0 refuses the retry of a write that it made](bug-rollout2-a-retry-after-going-back-to-2-0.md) | 2027-01-10 | Fixed |
| [Rollout3: A bad inode of the owner file stopped every start](bug-rollout3-bad-inode-of-the-owner-file.md) | 2027-01-09 | Fixed |
| [Rollout4: A bad inode of one log copy's folder stranded the other copy](bug-rollout4-bad-inode-of-a-logs-folder.md) | 2027-01-09 | Fixed |
| [Rollout5: A salvage missed a delete of a write that an edge had sent again](bug-rollout5-salvage-misses-a-removal-of-an-edges-write.md) | 2027-01-09 | Fixed |
| [Rollout6: A salvage dropped the writes that an edge had not sent again](bug-rollout6-salvage-trusts-a-receipt-that-jumped.md) | 2027-01-09 | Fixed |
| [Rollout7: A salvage kept an index that its folder had deleted](bug-rollout7-salvage-misses-a-deleted-index.md) | 2027-01-09 | Fixed |
| [Rollout8: After a give-up, an import waited for an edge's increment that would never come](bug-rollout8-import-waited-for-a-given-up-sum.md) | 2027-01-09 | Fixed |
| [Rollout8b: An import waits for an edge's increment whose receipt was given up too](bug-rollout8b-the-receipt-was-given-up-too.md) | 2027-01-09 | Open |
| [S1: a read error that passes loses a block for good](bug-s1-read-error-that-passes.md) | 2027-01-05 | Fixed |
| [S10: a repair that a crash undoes drops a value](bug-s10-repair-undone-by-a-crash.md) | 2027-01-05 | Fixed |
| [S11, R4: acknowledged writes never leave a disk that takes no more](bug-s11-disk-that-takes-no-writes.md) | 2027-01-05 | Fixed |
| [S12: A member on a full disk forgot that it must not answer](bug-s12-full-disk-forgets-its-wait.md) | 2027-01-05 | Fixed |
| [S13: a mend during an install forgets retired origins](bug-s13-mend-during-an-install.md) | 2027-01-05 | Fixed |
| [S2: A retry wrote again when both copies of its record were lost](bug-s2-retry-whose-record-is-lost.md) | 2027-01-05 | Fixed |
| [S3: a revoked token works again once the roster and its copies are damaged](bug-s3-forgotten-revocation.md) | 2027-01-05 | Fixed |
| [S4: a read error that passes sets the whole store aside](bug-s4-store-set-aside-for-a-read-error.md) | 2027-01-05 | Fixed |
| [S5: a member cannot start on a full disk](bug-s5-start-on-a-full-disk.md) | 2027-01-05 | Fixed |
| [S7: Writes that were lost with a missing log file were not named](bug-s7-missing-log-file.md) | 2027-01-05 | Fixed |
| [S8 K10 P7: One bad block held back all of a member's edits](bug-s8-a-hole-holds-back-edits.md) | 2027-01-05 | Fixed |
| [S9 P9: A lost dictionary's values were never named, and stopped scans](bug-s9-lost-dictionary.md) | 2027-01-05 | Fixed |
| [Salvage1: The list of a fork has values from before it that have since been deleted](bug-salvage1-common-past-is-listed.md) | 2027-01-08 | Fixed |
| [Salvage2: A value that was given up is not listed, though a folder can read it](bug-salvage2-given-up-value-is-not-listed.md) | 2027-01-08 | Fixed |
| [Salvage3: A salvage copies all that is left in each folder's holes](bug-salvage3-remnants-are-copied.md) | 2027-01-09 | Fixed |
| [Seed2: A disk that was refilled from a member stays apart after that member's forced removal](bug-seed2-refill-before-a-forced-removal.md) | 2027-01-09 | Fixed |
| [Seed2b: A refilled disk stays apart if nobody can say how old a forced removal is](bug-seed2b-removal-of-unknown-age.md) | 2027-01-10 | Open |
| [Sets1: The offset of a recovered sum is renamed with the other life](bug-sets1-offset-of-a-copy.md) | 2027-01-05 | Fixed |
| [Shed1: A member that was removed unawares showed a deleted value](bug-shed1-removed-member-shows-a-deleted-value.md) | 2027-01-09 | Fixed |
| [Shed10: A second salvage ignored its folder's bans](bug-shed10-second-salvage-ignores-bans.md) | 2027-01-09 | Fixed |
| [Shed12: A member that joined under release 1.0 has no name for a removed founder](bug-shed12-removed-founder-has-no-name.md) | 2027-01-09 | Fixed |
| [Shed2: A restore overwrote a folder whose migration was cut short](bug-shed2-restore-over-a-cut-migration.md) | 2027-01-09 | Fixed |
| [Shed3: Release 2.0's commands erased forced removals from the identities](bug-shed3-an-old-program-erased-the-bans.md) | 2027-01-09 | Fixed |
| [Shed4: A command that waited for the cluster's folder went on after Ctrl-C](bug-shed4-ctrl-c-while-waiting-for-the-folder.md) | 2027-01-09 | Fixed |
| [Shed5: One full disk broke the list of tokens for good](bug-shed5-a-torn-line-hid-every-token.md) | 2027-01-09 | Fixed |
| [Shed6: The API admitted YORK beside york](bug-shed6-names-that-differ-by-case.md) | 2027-01-09 | Fixed |
| [Shed7: An increment dropped a context's witnesses](bug-shed7-increment-drops-witnesses.md) | 2027-01-09 | Fixed |
| [Shed8: A context of many writes by turns removed the other client's value](bug-shed8-joined-gaps-removed-unseen-values.md) | 2027-01-09 | Fixed |
| [Shed9: A member counted a retry twice after damage](bug-shed9-retry-after-a-repaired-table.md) | 2027-01-09 | Fixed |
| [Shunt1: A list in a member's byline jammed the tablets of a parent on 2.0](bug-shunt1-a-members-list-jams-a-tablet.md) | 2027-01-09 | Fixed |
| [Shunt2: A restart with a pending write dropped an edge's spares](bug-shunt2-a-restart-drops-the-spares.md) | 2027-01-09 | Fixed |
| [Shunt3: After a start, a retry waited for a silent parent](bug-shunt3-a-retry-waits-for-a-silent-parent.md) | 2027-01-09 | Fixed |
| [Shunt4: An edge emptied the spares that followed a batch which the backup had](bug-shunt4-later-writes-go-with-an-emptied-batch.md) | 2027-01-09 | Fixed |
| [Shunt5: A later increment carries in that of a batch which is not sent again](bug-shunt5-a-later-increment-carries-a-dropped-one.md) | 2027-01-09 | Open |
| [Shunt6: A restart stopped an edge whose former disk had written at a cut-off parent](bug-shunt6-an-accepted-loss-stops-the-edge.md) | 2027-01-09 | Fixed |
| [Shunt7: Two documents had one ETag at a tablet of a parent on 2.0](bug-shunt7-one-etag-for-two-documents.md) | 2027-01-09 | Fixed |
| [Siding1: A late salvage brought back a record deleted since the give-up](bug-siding1-late-salvage-undoes-a-delete.md) | 2027-01-09 | Fixed |
| [Siding2: An expired member waited for hashes that every keeper had pruned](bug-siding2-expired-member-awaits-pruned-hashes.md) | 2027-01-09 | Fixed |
| [Siding3: A refilled member was told to wipe the only copy of its writes](bug-siding3-advice-wiped-the-only-copy.md) | 2027-01-09 | Fixed |
| [Siding4: A pause stranded the writes of an empty disk](bug-siding4-pause-strands-an-empty-disk.md) | 2027-01-09 | Fixed |
| [Siding5: A slow catch-up forgot a forced removal](bug-siding5-slow-refill-forgets-a-removal.md) | 2027-01-09 | Fixed |
| [Siding6: A salvage of a lost salvage doubled values](bug-siding6-salvage-of-a-salvage.md) | 2027-01-09 | Fixed |
| [Siding7: A sound refill was said to have copied a removed member](bug-siding7-sound-refill-is-accused.md) | 2027-01-09 | Fixed |
| [Signal1: An increment that was not sent again was not kept either](bug-signal1-an-unsent-increment-is-not-kept.md) | 2027-01-09 | Fixed |
| [Signal10: An edge's 421 listed its prefixes to any token](bug-signal10-a-421-listed-an-edges-prefixes.md) | 2027-01-09 | Fixed |
| [Signal11: A tab of release 2.0 left a spare without its delete](bug-signal11-a-spare-without-its-delete.md) | 2027-01-09 | Fixed |
| [Signal12: A tablet emptied a batch, and sent again the put that it had deleted](bug-signal12-a-tablets-spares-out-of-order.md) | 2027-01-09 | Fixed |
| [Signal13: A batch that was not sent again still had its increment counted](bug-signal13-a-save-set-aside-still-counts.md) | 2027-01-09 | Fixed |
| [Signal14: A store that a tab of release 2.0 filled again never learned its keys](bug-signal14-a-store-that-2-0-filled-again.md) | 2027-01-09 | Fixed |
| [Signal14b: A store that release 2.0 filled again repeats a save before its first link](bug-signal14b-a-repeat-before-the-first-link.md) | 2027-01-10 | Withdrawn |
| [Signal15: An edge could not read that root had accepted its loss](bug-signal15-set-aside-under-a-strict-umask.md) | 2027-01-09 | Fixed |
| [Signal16: Go's UpdateDoc wrote beside a conflict whose name its type respells](bug-signal16-a-respelled-name-in-conflict.md) | 2027-01-09 | Fixed |
| [Signal17: A disk that is restored under an override ends in doubt](bug-signal17-restore-under-an-override-ends-in-doubt.md) | 2027-01-09 | Fixed |
| [Signal2: An unsent backlog pushed out an edge's spares](bug-signal2-a-backlog-pushes-out-the-spares.md) | 2027-01-09 | Fixed |
| [Signal3: A tablet dropped its spares as it met a restored member](bug-signal3-a-tablet-expires-its-spares-by-its-clock.md) | 2027-01-09 | Fixed |
| [Signal4: A tab of release 2.0 made a shared store's spares useless or wrong](bug-signal4-a-tab-of-2-0-shares-the-store.md) | 2027-01-09 | Fixed |
| [Signal5: Go's UpdateDoc changed the wrong value if its type needed a field](bug-signal5-updatedoc-and-a-type-that-validates.md) | 2027-01-09 | Fixed |
| [Signal5b: Go's UpdateDoc dropped the undeclared fields of a cleared struct that validates](bug-signal5b-a-cleared-struct-lost-its-undeclared-fields.md) | 2027-01-09 | Fixed |
| [Signal5c: Go's UpdateDoc dropped the undeclared fields of a cleared struct whose name its outer type invents](bug-signal5c-a-cleared-struct-under-an-invented-name.md) | 2027-01-10 | Fixed |
| [Signal6: Go's UpdateDoc takes a sorted array's numbers for rounded ones](bug-signal6-numbers-paired-by-place.md) | 2027-01-09 | Fixed |
| [Signal6b: Go's updates miss a rounded number under a key that their type respells](bug-signal6b-a-rounded-number-under-a-respelled-key.md) | 2027-01-10 | Fixed |
| [Signal7: Go's UpdateDoc panicked on a sound tuple](bug-signal7-a-trial-panicked-the-type.md) | 2027-01-09 | Fixed |
| [Signal8: A revoked token could end an old disk's wait once that had any link](bug-signal8-a-link-ended-the-doubt-of-tokens.md) | 2027-01-09 | Fixed |
| [Signal9: An edge's delete removed fields that a partial read never showed](bug-signal9-a-delete-takes-a-thinned-patch-whole.md) | 2027-01-09 | Fixed |
| [Signal9b: Under a parent on release 2.0, an edge's delete removes fields that a partial read never showed](bug-signal9b-a-2-0-home-takes-a-thinned-patch-whole.md) | 2027-01-10 | Fixed |
| [Spread1: A sound member refuses keys whose copy is current](bug-spread1-current-copy-is-refused.md) | 2027-01-08 | Fixed |
| [Spur1: An edge's orphans pushed out its spares, and a write was lost](bug-spur1-orphans-push-out-spares.md) | 2027-01-09 | Fixed |
| [Spur2: A tablet sent a save that it had set aside](bug-spur2-tablet-sends-a-save-set-aside.md) | 2027-01-09 | Fixed |
| [Spur3: A tablet neither sent nor kept an emptied spare](bug-spur3-tablet-erases-an-emptied-spare.md) | 2027-01-09 | Fixed |
| [Spur4: A new tablet did not say why it could not fill from release 2.0](bug-spur4-new-tablet-at-an-old-parent.md) | 2027-01-09 | Fixed |
| [Spur5: A tablet ignored unknown options](bug-spur5-tablet-ignores-unknown-options.md) | 2027-01-09 | Fixed |
| [Stall1: A long linger ended links, and broke the bound](bug-stall1-long-linger.md) | 2027-01-09 | Fixed |
| [Stall2: A sender with a hung disk held its asker for 30 rounds](bug-stall2-sender-with-a-hung-disk.md) | 2027-01-09 | Fixed |
| [Stall2b: A sender that hangs after its offer, or a second one, breaks the bound](bug-stall2b-later-hung-senders.md) | 2027-01-09 | Open |
| [Stall3: Groups that only strangers join are slow to find each other](bug-stall3-groups-that-strangers-join.md) | 2027-01-09 | Open |
| [Stall4: A member expires while its state delta makes progress](bug-stall4-expiry-during-a-state-delta.md) | 2027-01-09 | Fixed |
| [Stall5: A state delta began again if its asker had many edits of its own](bug-stall5-lease-of-a-busy-asker.md) | 2027-01-09 | Fixed |
| [Stall7: A request with large headers is closed with no answer if it gets no turn](bug-stall7-large-header-with-no-turn.md) | 2027-01-09 | Fixed |
| [Stall8: The recorder's members miss the bound after `stock`](bug-stall8-slow-agreement-after-stock.md) | 2027-01-09 | In force |
| [Steady1: One stalled count left status with an old number of tombstones](bug-steady1-a-stalled-count-of-tombstones.md) | 2027-01-10 | Fixed |
| [Stop1: A session that met a clean stop made the disk stale](bug-stop1-a-stop-spoils-a-session.md) | 2027-01-09 | Fixed |
| [Store1: A bad inode of the log's newest window file stopped every start](bug-store1-bad-inode-of-the-last-window-file.md) | 2027-01-09 | Fixed |
| [Store2: A bad inode of an edge's marker stopped every start](bug-store2-bad-inode-of-a-marker.md) | 2027-01-09 | Fixed |
| [Store3: A catch-up filled an edge's disk with log for good](bug-store3-catch-up-fills-an-edge.md) | 2027-01-09 | Fixed |
| [Store4: A full edge dropped its outbox, and refused every key for good](bug-store4-full-edge-refuses-every-key.md) | 2027-01-09 | Fixed |
| [Store5: An edge that was cut off while it made room hid its own writes](bug-store5-full-edge-hides-its-writes.md) | 2027-01-09 | Fixed |
| [Store6: One bad bit in a folder of 2.0 passed for the loss of both copies](bug-store6-false-loss-after-an-upgrade.md) | 2027-01-09 | Fixed |
| [Store7: A member that is full of garbage cannot compact](bug-store7-member-full-of-garbage.md) | 2027-01-09 | Fixed |
| [Stranded1: edits wait in a log that was set aside, on a disk that takes no writes](bug-stranded1-recovery-needs-room.md) | 2027-01-05 | Fixed |
| [Stranded10: a sound member on a full disk answers no reads for a whole outage](bug-stranded10-shadow-with-no-link.md) | 2027-01-05 | Fixed |
| [Stranded11: a shadow takes more memory than the guides allow](bug-stranded11-memory-of-a-shadow.md) | 2027-01-05 | Fixed |
| [Stranded12: a fork is never found if the log has lost all that overlaps the other life](bug-stranded12-lives-that-do-not-overlap.md) | 2027-01-05 | Replaced by [finding forks](../forks.md) |
| [Stranded13: a mended disk copies again what its shadow has sent under a branch's new name](bug-stranded13-copied-again-after-a-shadow.md) | 2027-01-05 | Fixed |
| [Stranded14: a second life is recovered again once the first has been retired](bug-stranded14-recovered-again-after-a-retirement.md) | 2027-01-05 | Fixed |
| [Stranded15: replicas differ if a stretch of copies lies inside a batch of the other life](bug-stranded15-copy-inside-a-batch.md) | 2027-01-06 | Fixed |
| [Stranded2: a rename that has no room holds back a member's edits](bug-stranded2-rename-needs-room.md) | 2027-01-05 | Fixed |
| [Stranded3: a failed disk counts edits as unsent that have left](bug-stranded3-unsent-on-a-failed-disk.md) | 2027-01-05 | Fixed |
| [Stranded4: edits stay in a damaged log that cannot show which life it is of](bug-stranded4-log-of-an-unknown-life.md) | 2027-01-05 | Fixed |
| [Stranded5: a shadow sends a renamed branch again, under its old name](bug-stranded5-copies-under-the-old-name.md) | 2027-01-05 | Fixed |
| [Stranded6: copies that end inside a batch of the other life never leave](bug-stranded6-copies-inside-a-batch.md) | 2027-01-05 | Fixed |
| [Stranded7: copies that are made out of reach of a rename show twice](bug-stranded7-copies-of-a-renamed-life.md) | 2027-01-05 | Replaced by [finding forks](../forks.md) |
| [Stranded8: a member does not start on a disk whose writes get I/O errors](bug-stranded8-writes-that-get-io-errors.md) | 2027-01-05 | Fixed |
| [Stranded9: an expired member whose disk has failed counts edits as unsent for ever](bug-stranded9-unsent-on-an-expired-disk.md) | 2027-01-05 | Fixed |
| [Stress1: Edits of other keys starved a batch with tags](bug-stress1-condition-and-other-keys.md) | 2027-01-09 | Fixed |
| [Stress2: Restarts took a member's log past its limit](bug-stress2-restarts-pass-the-log-limit.md) | 2027-01-09 | Fixed |
| [Stress3: An edge kept 2 MiB for each restart](bug-stress3-edge-keeps-room-for-each-start.md) | 2027-01-09 | Fixed |
| [Stress4: Watches of one large document got its writer refused](bug-stress4-watches-crowd-out-calls.md) | 2027-01-09 | Fixed |
| [Stress5: Readers of one large record exhausted an edge's memory](bug-stress5-readers-exhaust-an-edge.md) | 2027-01-09 | Fixed |
| [Stress6: An edge wrote the square of a large record's size to fetch it](bug-stress6-quadratic-fill.md) | 2027-01-09 | Fixed |
| [Stress7: Peers' large batches took a small member past twice its memory](bug-stress7-large-batches-from-peers.md) | 2027-01-09 | Fixed |
| [Stress7b: Large batches can still take a small member past twice its memory](bug-stress7b-links-read-large-blocks.md) | 2027-01-09 | Open |
| [Stress8: A flood of batches got few of them made](bug-stress8-flood-of-batches.md) | 2027-01-09 | Fixed |
| [Stump1: What a delete left of a patched document was listed nowhere](bug-stump1-stumps-were-not-listed.md) | 2027-01-10 | Fixed |
| [T1: A patch after a read spun on a core](bug-t1-patch-spins.md) | 2027-01-05 | Fixed |
| [T2: One document with large cuts made every state delta fail](bug-t2-large-cuts.md) | 2027-01-05 | Fixed |
| [Tablet1: flush() succeeded for saves that were gone](bug-tablet1-flush-after-eviction.md) | 2027-01-09 | Fixed |
| [Tablet10: A corrected clock expired a tablet's idempotency keys](bug-tablet10-corrected-clock.md) | 2027-01-09 | Fixed |
| [Tablet11: On a full device, a tablet stopped reading and sending](bug-tablet11-full-device.md) | 2027-01-09 | Fixed |
| [Tablet12: A tablet refused a call for another reason than a member](bug-tablet12-order-of-refusals.md) | 2027-01-09 | Fixed |
| [Tablet2: With another edge's token, a tablet showed its old saves again](bug-tablet2-another-edges-token.md) | 2027-01-09 | Fixed |
| [Tablet3: An outbox that had filled the quota never emptied](bug-tablet3-full-outbox.md) | 2027-01-09 | Fixed |
| [Tablet4: One save under a dropped prefix held up all the others](bug-tablet4-dropped-prefix.md) | 2027-01-09 | Fixed |
| [Tablet5: Two documents had one ETag](bug-tablet5-one-etag.md) | 2027-01-09 | Fixed |
| [Tablet6: The repeat of a save that was made was refused](bug-tablet6-refused-repeat.md) | 2027-01-09 | Fixed |
| [Tablet7: A frozen tab kept the lead](bug-tablet7-frozen-leader.md) | 2027-01-09 | Fixed |
| [Tablet8: JavaScript stored {} for max(undefined) or inc(null)](bug-tablet8-an-operator-with-no-operand.md) | 2027-01-09 | Fixed |
| [Tablet9: A save waited for a lost write that it did not replace](bug-tablet9-needless-wait.md) | 2027-01-09 | Fixed |
| [Tally1: An edge shows a write in doubt beside its replacement](bug-tally1-a-write-in-doubt-shows-beside-its-replacement.md) | 2027-01-09 | Open |
| [Tally2: A tablet's remake did nothing while it followed its second parent](bug-tally2-a-tablets-remake-did-nothing.md) | 2027-01-10 | Fixed |
| [Tally3: The schedules' judge took a roster record for a client's retry](bug-tally3-judge-takes-a-roster-record-for-a-retry.md) | 2027-01-10 | Fixed |
| [Tally4: The recorder fails a right refusal of a context that a cut-off member gave after a salvage](bug-tally4-recorder-dates-a-context-by-the-clock.md) | 2027-01-10 | Open |
| [Tests1: Tests failed now and then](bug-tests1-unsteady-tests.md) | 2027-01-05 | Fixed |
| [Tests2: A story let the news of a drain through, now and then](bug-tests2-news-that-a-cut-held-up.md) | 2027-01-06 | Fixed |
| [Tests3: More tests failed now and then](bug-tests3-unsteady-stories.md) | 2027-01-06 | Fixed |
| [Thaw1: An edit that replaced a write of one life removes the other life's](bug-thaw1-removal-meets-the-other-life.md) | 2027-01-09 | Fixed |
| [Thaw2: A member with an old disk listed its edges for a revoked token](bug-thaw2-revoked-token-lists-edges.md) | 2027-01-09 | Fixed |
| [Ticket1: Go's UpdateDoc refused to change a quoted 5 to 15](bug-ticket1-a-quoted-number-could-not-be-changed.md) | 2027-01-09 | Fixed |
| [Ticket10: A CSV's count is doubled at a member that is behind on a slow line](bug-ticket10-import-behind-a-slow-line.md) | 2027-01-10 | Fixed |
| [Ticket11: The runbook's line revoked the operator's token, and left the leaked one](bug-ticket11-the-operators-token-went-first.md) | 2027-01-10 | Fixed |
| [Ticket2: A conflict in a map's key `A` made Go's UpdateDoc refuse a change to `a`](bug-ticket2-a-conflict-blocked-a-key-in-another-case.md) | 2027-01-09 | Fixed |
| [Ticket2b: A conflict in a map's key `A` that its type cannot read makes Go's UpdateDoc refuse a change to `a`](bug-ticket2b-an-unreadable-conflict-in-another-case.md) | 2027-01-10 | Fixed |
| [Ticket3: Go's Update took a default for a rounded number](bug-ticket3-a-default-was-taken-for-a-rounded-number.md) | 2027-01-09 | Fixed |
| [Ticket4: Go's Update stored a rounded number beside an undeclared one](bug-ticket4-an-undeclared-number-hid-a-rounded-one.md) | 2027-01-09 | Fixed |
| [Ticket5: Go's UpdateDoc took quadratic time if its type needed a field](bug-ticket5-trials-took-quadratic-time.md) | 2027-01-09 | Fixed |
| [Ticket5b: Go's UpdateDoc takes quadratic time if its type needs a long field](bug-ticket5b-a-type-that-needs-a-long-field.md) | 2027-01-09 | Fixed |
| [Ticket6: Go's UpdateDoc refused to edit an element with a respelled string](bug-ticket6-an-element-with-a-quoted-price-could-not-be-edited.md) | 2027-01-09 | Fixed |
| [Ticket7: A sound row passed for a second header](bug-ticket7-a-sound-row-passed-for-a-header.md) | 2027-01-10 | Fixed |
| [Ticket8: A second header with a year was read as a row](bug-ticket8-a-header-with-a-year.md) | 2027-01-10 | Fixed |
| [Ticket9: The runbook's line revoked the token of another name](bug-ticket9-another-name-was-revoked.md) | 2027-01-10 | Fixed |
| [Tokens1: A restart forgot a revocation that had come without its record](bug-tokens1-restart-forgets-revocation.md) | 2027-01-05 | Fixed |
| [Tokens2: A second rotation said that it had made new keys, and made none](bug-tokens2-rotation-under-way.md) | 2027-01-06 | Fixed |
| [Tokens3: A token that may only write worked out other clients' values from its own contexts](bug-tokens3-hashes-in-contexts.md) | 2027-01-06 | Fixed |
| [Tool1: An import refused a salvage's list](bug-tool1-list-has-operators.md) | 2027-01-09 | Fixed |
| [Tool2: An old backup brought back a deleted schema and a lifted block](bug-tool2-old-backup-declares-again.md) | 2027-01-09 | Fixed |
| [Tool3: An older folder made a sound one pass for a fork](bug-tool3-older-folder-makes-a-fork.md) | 2027-01-09 | Fixed |
| [Tool4: A forced removal found an earlier member of the same name](bug-tool4-forced-removal-of-a-namesake.md) | 2027-01-09 | Fixed |
| [Tool4b: Away from the cluster's folder, a forced removal succeeds though it has missed a later namesake](bug-tool4b-namesake-without-the-folder.md) | 2027-01-09 | Fixed |
| [Tool5: A salvage listed a total that no member had](bug-tool5-listed-total-never-held.md) | 2027-01-09 | Fixed |
| [Tool6: A scrub finds no damage in a damaged index](bug-tool6-scrub-skips-indexes.md) | 2027-01-09 | Fixed |
| [Tool7: A salvage that is repeated across a lost disk doubles values](bug-tool7-salvage-repeated-across-a-lost-disk.md) | 2027-01-09 | Fixed |
| [Traced1: After a give-up, an edge's writes each waited 2 s to be asked for a voucher](bug-traced1-a-wait-before-each-voucher.md) | 2027-01-09 | Fixed |
| [Transfers1: An expired member was refused again by its own slow resync](bug-transfers1-refused-by-own-resync.md) | 2027-01-05 | Fixed |
| [Transfers10: An old disk with many own edits got no link](bug-transfers10-long-meetings.md) | 2027-01-05 | Fixed |
| [Transfers11: A stranger could hold every turn for a handshake](bug-transfers11-strangers-hold-the-turns.md) | 2027-01-05 | Fixed |
| [Transfers12: A window halved the speed of a long line after an ordinary cut](bug-transfers12-windows-on-long-lines.md) | 2027-01-05 | Fixed |
| [Transfers13: A member waited for a slow frame that its other neighbours had](bug-transfers13-slow-frame-of-a-replay.md) | 2027-01-05 | Fixed |
| [Transfers14: A backlog does not leave on a very slow line behind a proxy](bug-transfers14-slow-line-behind-a-proxy.md) | 2027-01-06 | Open |
| [Transfers15: A call that was cut during its meeting was not made again for 60 rounds](bug-transfers15-cut-meeting.md) | 2027-01-05 | Fixed |
| [Transfers16: A start beside a silent neighbour waits five rounds](bug-transfers16-start-beside-a-silent-neighbour.md) | 2027-01-06 | Withdrawn: a limit |
| [Transfers17: A read outlived its connection, and held trimming for 300 rounds](bug-transfers17-read-outlives-its-close.md) | 2027-01-06 | Fixed |
| [Transfers18: A sound peer that was taken for slow held up convergence](bug-transfers18-stalled-peer-held-repair.md) | 2027-01-06 | Fixed |
| [Transfers19: An asker waits up to 60 rounds for a dead sender to acknowledge a ping](bug-transfers19-asker-waits-for-its-ping.md) | 2027-01-06 | Fixed |
| [Transfers2: Peers' large batches took a member past its memory](bug-transfers2-memory-of-large-batches.md) | 2027-01-05 | Fixed |
| [Transfers20: A peer that became slow during a call was not asked to call back](bug-transfers20-slow-during-a-call.md) | 2027-01-06 | Fixed |
| [Transfers21: On a line with a long round trip a dead call was borne for 300 rounds](bug-transfers21-knock-on-a-long-line.md) | 2027-01-09 | Fixed |
| [Transfers21b: A very long line misses the bound after a cut](bug-transfers21b-very-long-line.md) | 2027-01-09 | Open |
| [Transfers22: A call back that is lost is awaited for 30 rounds, if its peer has been slow](bug-transfers22-lost-call-back.md) | 2027-01-09 | Fixed |
| [Transfers23: A resync never ends on a disk whose every sync takes 150 rounds](bug-transfers23-syncs-of-minutes.md) | 2027-01-06 | Fixed |
| [Transfers3: A state delta that outgrew its offer filled the disk over and over](bug-transfers3-outgrown-offer.md) | 2027-01-05 | Fixed |
| [Transfers4: A transfer could resume from a store that had been trimmed meanwhile](bug-transfers4-resumed-from-a-trimmed-store.md) | 2027-01-05 | Fixed |
| [Transfers5: A needed bridge was closed, and not made again for many rounds](bug-transfers5-needed-bridge-closed.md) | 2027-01-05 | Fixed |
| [Transfers6: A backlog does not leave on a very slow line with many neighbours](bug-transfers6-very-slow-line.md) | 2027-01-05 | Fixed |
| [Transfers7: No link is made on a line that is too slow for a prompt handshake](bug-transfers7-too-slow-for-a-handshake.md) | 2027-01-06 | Replaced by [a stated limit](../one-outlet.md) |
| [Transfers8: A depot with a very slow disk never finished a state delta](bug-transfers8-very-slow-disk.md) | 2027-01-05 | Fixed |
| [Transfers9: Damage was never repaired over a slow line, or from a slow disk](bug-transfers9-slow-repairs.md) | 2027-01-05 | Fixed |
| [Trimmed1: A test of salvage raced the trimming of a tombstone](bug-trimmed1-salvage-test-races-a-trim.md) | 2027-01-09 | In force |
| [Trimming1: A member on a full disk forgot a peer's watermark](bug-trimming1-forgotten-watermark.md) | 2027-01-05 | Fixed |
| [Trust1: An old session stopped a depot that was refilled under a clock that was behind](bug-trust1-refill-with-a-slow-clock.md) | 2027-01-05 | Fixed |
| [Trust10: A founding folder answered as an empty store, though it knew that the cluster had grown](bug-trust10-founding-folder-left-behind.md) | 2027-01-05 | Fixed |
| [Trust11: A member that knew its disk was old went on with its watches, and listed revocations](bug-trust11-answers-while-waiting.md) | 2027-01-06 | Fixed |
| [Trust12: A refilled disk answered without a write that an expired member held](bug-trust12-expired-holder.md) | 2027-01-06 | Fixed |
| [Trust13: The override went on excusing faults that came after its start](bug-trust13-override-outlasts-its-start.md) | 2027-01-06 | Fixed |
| [Trust14: An empty disk said that it was level with all the rest](bug-trust14-level-with-an-empty-disk.md) | 2027-01-06 | Fixed |
| [Trust15: A write was confirmed on a member that its author's next disk would not wait for](bug-trust15-copy-on-an-unknown-member.md) | 2027-01-06 | Fixed |
| [Trust16: A refilled disk does not wait for a member that none in reach knows of](bug-trust16-member-that-nobody-knows-of.md) | 2027-01-06 | Withdrawn: a limit |
| [Trust17: Edits counted as unsent while their holder was sending a snapshot](bug-trust17-unsent-beside-a-lease.md) | 2027-01-06 | Fixed |
| [Trust18: A copy of a founding folder said that it was level with all the rest](bug-trust18-level-with-a-founding-folder.md) | 2027-01-06 | Fixed |
| [Trust19: A write was still confirmed on a member that its author's next disk would not wait for](bug-trust19-copy-that-no-voucher-knows-of.md) | 2027-01-06 | Fixed |
| [Trust2: A member that cannot be called could never be refilled once its first peers had moved](bug-trust2-outdated-addresses.md) | 2027-01-05 | Fixed |
| [Trust20: A start made a new member no copy again](bug-trust20-start-forgets-a-witness.md) | 2027-01-06 | Fixed |
| [Trust21: A sole founder took a member that it remembered no report of for an empty one](bug-trust21-unheard-taken-for-empty.md) | 2027-01-06 | Fixed |
| [Trust22: Closing a witness beside an expired member left no copies](bug-trust22-no-copies-without-the-witness.md) | 2027-01-06 | Fixed |
| [Trust23: A drain waits for an expired member that cannot show what it knew](bug-trust23-drain-waits-for-an-expired-member.md) | 2027-01-06 | Fixed |
| [Trust24: Reports that were queued on a slow line passed for fresh](bug-trust24-queued-reports.md) | 2027-01-06 | Fixed |
| [Trust25: An expired member's edits stood in for the stable ones that a copy of it lacked](bug-trust25-covered-by-a-count.md) | 2027-01-06 | Fixed |
| [Trust26: A refilled disk answered without a write that another member had only outside its replica](bug-trust26-edits-outside-the-replica.md) | 2027-01-06 | Fixed |
| [Trust27: A member with a slow disk never read its roster again](bug-trust27-slow-disk-never-reads-its-roster.md) | 2027-01-06 | Fixed |
| [Trust28: A restored member with a slow disk ended its wait by its backup's member list](bug-trust28-wait-ends-by-an-old-roster.md) | 2027-01-06 | Fixed |
| [Trust29: A refilled member whose wall clock was behind was not heard by a far one, and so kept waiting](bug-trust29-beats-used-again.md) | 2027-01-06 | Fixed |
| [Trust3: A refilled disk answered without a write that changed hands while it waited](bug-trust3-write-that-changes-hands.md) | 2027-01-05 | Fixed |
| [Trust30: A refilled disk never asked the heirs of a member that it had not known of](bug-trust30-heirs-of-a-stranger.md) | 2027-01-06 | Fixed |
| [Trust31: A poll went on though a holder that was waiting already had lost its disk](bug-trust31-holder-that-waited-already.md) | 2027-01-06 | Fixed |
| [Trust32: A relay can pass a report on before the watermark that it leaves out](bug-trust32-relayed-before-its-watermark.md) | 2027-01-06 | Fixed |
| [Trust4: A rebuilt founder answered before a slow call had brought its clock](bug-trust4-slow-call-to-a-rebuilt-founder.md) | 2027-01-05 | Fixed |
| [Trust5: A copy of a founding folder of release 1.0 answered as an empty store](bug-trust5-founding-folder-of-release-1.md) | 2027-01-05 | Fixed |
| [Trust6: A fresh member list made a member forget a removed founder](bug-trust6-fresh-list-forgets-a-founder.md) | 2027-01-05 | Fixed |
| [Trust7: The lab's field kit waited for every machine](bug-trust7-field-kit-waits.md) | 2027-01-05 | Fixed |
| [Trust8: A refilled disk answered without edits that a lease kept out of a report](bug-trust8-edits-that-a-lease-withholds.md) | 2027-01-05 | Fixed |
| [Trust9: A member on a full disk forgot that it was removed, and a revocation](bug-trust9-full-disk-forgets-a-removal.md) | 2027-01-05 | Fixed |
| [Twins1: A start cuts an acknowledged edit that the own stream still has](bug-twins1-cut-of-an-acknowledged-edit.md) | 2027-01-08 | Fixed |
| [Upgrade1: Some bugs remain until an upgrade is finalized](bug-upgrade1-before-the-finalization.md) | 2027-01-05 | Replaced by [one format](../one-format.md) |
| [Upgrade2: An upgrade takes a sound folder for an old one](bug-upgrade2-needless-wait.md) | 2027-01-05 | Replaced by [one format](../one-format.md) |
| [Upgrade3: A resumed resync that release 1.0 had begun to send brought a deleted record back](bug-upgrade3-resync-that-release-1-began.md) | 2027-01-06 | Fixed |
| [Upgrade4: A context put hashes into a folder that release 1.0 could still open](bug-upgrade4-context-of-a-later-format.md) | 2027-01-06 | Fixed |
| [Upgrade5: Before the finalization, a counter that was set to 5 read 15](bug-upgrade5-counter-set-twice.md) | 2027-01-06 | Fixed |
| [Upgrade6: A retry at a member that has gone back to 1.0 gets another context](bug-upgrade6-retry-after-going-back.md) | 2027-01-06 | Replaced by [one format](../one-format.md) |
| [User1: Resuming a watch after a lost disk ended a new client's session](bug-user1-resumed-watch-ends-a-session.md) | 2027-01-09 | Fixed |
| [User2: Go's UpdateDoc dropped a zero that is spelled otherwise](bug-user2-zero-spelled-otherwise.md) | 2027-01-09 | Fixed |
| [User3: A sheet imported again after the upgrade put its two-line cells in conflict](bug-user3-two-line-cells-after-the-upgrade.md) | 2027-01-09 | Fixed |
| [User4: A tablet swallowed another author's save under the same key](bug-user4-anothers-key-on-a-tablet.md) | 2027-01-09 | Fixed |
| [User5: Five watches kept a tablet's saves unsent](bug-user5-watches-keep-a-tablets-saves-unsent.md) | 2027-01-09 | Fixed |
| [User6: A long poll kept a large event from five watches](bug-user6-long-poll-starves-watches.md) | 2027-01-09 | Fixed |
| [User7: An evicted tablet repeats a save that it made as another edge](bug-user7-former-edges-keys-after-eviction.md) | 2027-01-09 | Fixed |
| [User7b: A tablet that is evicted before its hand-over repeats a save of its former edge](bug-user7b-evicted-before-the-hand-over.md) | 2027-01-09 | Open |
| [Van1: A give-up hides the only copy of an edge's own write](bug-van1-give-up-hides-an-edges-own-write.md) | 2027-01-09 | Fixed |
| [Van2: A spare brings back a record that its edge deleted](bug-van2-spare-brings-back-a-deleted-record.md) | 2027-01-09 | Fixed |
| [Van3: Dropping a prefix drops the spares of the others](bug-van3-narrowing-drops-every-spare.md) | 2027-01-09 | Fixed |
| [Van4: An empty edge passed over a last parent on release 2.0](bug-van4-last-parent-cannot-be-asked.md) | 2027-01-09 | Fixed |
| [Van5: A tablet's unsent save jumps over its spares](bug-van5-unsent-save-jumps-over-spares.md) | 2027-01-09 | Fixed |
| [Van6: An empty edge took a restarted former parent for its last](bug-van6-restart-passes-for-a-visit.md) | 2027-01-09 | Fixed |
| [Van7: A tablet's report still passed for a visit, at the first parent in its list](bug-van7-report-still-passes-for-a-visit.md) | 2027-01-09 | Fixed |
| [Van8: After a give-up, a concurrent write stopped an edge of 2.0](bug-van8-no-answer-about-vouchers.md) | 2027-01-09 | Fixed |
| [View1: The feed's resume was the position that it had refused](bug-view1-resume-before-the-gap.md) | 2027-01-09 | Fixed |
| [View10: A query missed a partial document](bug-view10-query-of-a-partial-document.md) | 2027-01-09 | Fixed |
| [View10b: The list of conflicts misses one that a partial read leaves out](bug-view10b-conflict-of-a-partial-document.md) | 2027-01-09 | Fixed |
| [View10c: A partial read shows a counter without its base](bug-view10c-counter-of-a-partial-document.md) | 2027-01-09 | Fixed |
| [View11: A read of eight keys and five megabytes was refused](bug-view11-many-large-siblings.md) | 2027-01-09 | Fixed |
| [View12: Numbers with exponents past 10^18 matched wrongly](bug-view12-exponents-past-18-digits.md) | 2027-01-09 | Fixed |
| [View13: The feed answered session_lost, with no resume](bug-view13-feed-says-session-lost.md) | 2027-01-09 | Fixed |
| [View2: A restart forgot that the feed was being read](bug-view2-restart-forgets-readers.md) | 2027-01-09 | Fixed |
| [View3: Declaring an equal index wrote nothing](bug-view3-equal-declaration-not-written.md) | 2027-01-09 | Fixed |
| [View4: A removed $max uncovered a conflict that a resynced member did not list](bug-view4-removed-max-uncovers-a-conflict.md) | 2027-01-09 | Fixed |
| [View5: After a gap, the archive skipped edits that the feed still had](bug-view5-the-archive-skipped-edits.md) | 2027-01-09 | Fixed |
| [View6: The archive named a remover of a part that was never removed](bug-view6-the-archive-named-a-remover.md) | 2027-01-09 | Fixed |
| [View7: Pages of groups missed a document whose long value changed](bug-view7-groups-miss-long-values.md) | 2027-01-09 | Fixed |
| [View8: An index kept the log of a full member for good](bug-view8-index-holds-a-full-log.md) | 2027-01-09 | Fixed |
| [View9: The feed listed an edge's write twice](bug-view9-feed-lists-both-makings.md) | 2027-01-09 | Fixed |
| [View9b: The feed listed an edge's write again once its first making had left the log](bug-view9b-second-making-after-the-log.md) | 2027-01-09 | Fixed |
| [Vow1: An edge on an old image repeats a retry while one parent is down](bug-vow1-greeting-ends-with-one-parent.md) | 2027-01-09 | Fixed |
| [Vow2: A block in capitals missed some names](bug-vow2-block-and-case.md) | 2027-01-09 | Fixed |
| [Wicket1: Go's UpdateDoc refused to sort elements that had a declared zero](bug-wicket1-a-declared-zero-stopped-a-sort.md) | 2027-01-10 | Fixed |
| [Wicket2: Go's UpdateDoc took a map's key that it could not find for a removal](bug-wicket2-a-key-that-was-not-found.md) | 2027-01-10 | Fixed |
| [Wicket3: Go's UpdateDoc refused to remove one of two equal elements](bug-wicket3-twins-that-were-spelled-apart.md) | 2027-01-10 | Fixed |
| [Wicket4: Go's UpdateDoc set the fields beside a Counter that it added to](bug-wicket4-an-increment-set-its-neighbours.md) | 2027-01-10 | Fixed |
| [Wicket5: An edge's remake sent its whole backlog again for each write](bug-wicket5-a-remake-sent-the-backlog-for-each-write.md) | 2027-01-10 | Fixed |
| [Wicket6: A parent that had been removed by force stopped a sound edge](bug-wicket6-a-removed-parent-stopped-an-edge.md) | 2027-01-10 | Fixed |
| [Wicket7: An edge loses a `$max` that it sends again, if a member had beaten the better ones](bug-wicket7-thinned-for-values-that-the-view-lacks.md) | 2027-01-10 | Open |
| [Wicket8: Some declared zeros still stop Go's UpdateDoc from sorting elements](bug-wicket8-some-declared-zeros-stop-a-sort.md) | 2027-01-10 | Withdrawn |
| [Works1: A backup that had excused the sound member could outrank it](bug-works1-an-excused-backup-outranks-its-cluster.md) | 2027-01-10 | Fixed |
| [Works2: A member that had once accepted stale data ranked as an old disk for good](bug-works2-an-accepted-disk-ranks-low-for-good.md) | 2027-01-10 | Fixed |
| [Works3: An import of a backup of 1.0 waits for increments that 1.0 later folded](bug-works3-an-import-waits-for-folded-increments.md) | 2027-01-10 | Open |
| [Works4: A salvage admitted a depot that had been closed, and waited for it](bug-works4-a-salvage-admits-a-closed-depot.md) | 2027-01-10 | Fixed |
| [Works5: The feed lists a salvaged edit again when its original arrives](bug-works5-feed-repeats-a-forced-salvage.md) | 2027-01-10 | Fixed |
| [Works6: The salvage of a restored folder made a sound folder's unsent writes suspect](bug-works6-salvaged-backup-passes-for-a-resume.md) | 2027-01-10 | Fixed |
| [Wreck1: Salvages of each other's copies dropped them all](bug-wreck1-salvages-drop-every-copy.md) | 2027-01-09 | Fixed |
| [Wreck2: Two salvages with one number let a revoked context through](bug-wreck2-salvages-with-one-number.md) | 2027-01-09 | Fixed |
| [Wreck3: A batch that waited for an edge was never entered](bug-wreck3-batch-waits-for-an-edge-for-good.md) | 2027-01-09 | Fixed |
| [Wreck4: The feed lists twice what two salvages have entered](bug-wreck4-feed-lists-a-double-salvage-twice.md) | 2027-01-09 | Fixed |
| [Wreck5: A restore that was killed refused to run again](bug-wreck5-killed-restore-cannot-be-repeated.md) | 2027-01-09 | Fixed |
| [Wreck6: A give-up that was killed late did not say what was still due](bug-wreck6-repeated-give-up-names-no-steps.md) | 2027-01-09 | Fixed |
| [Wreck7: A salvage could not name every member's folder](bug-wreck7-salvage-names-few-folders.md) | 2027-01-09 | Fixed |
| [Wreck8: The edits that follow a lost one wait for an operator](bug-wreck8-edits-after-a-lost-one-wait.md) | 2027-01-09 | Open |
| [Yard1: A restored edge answered without its own confirmed write](bug-yard1-restored-edge-and-a-cut-off-parent.md) | 2027-01-09 | Fixed |
| [Yard2: A write waited for as long as its home was full](bug-yard2-nobody-stands-in-for-a-full-home.md) | 2027-01-09 | Fixed |
| [Yard3: An honest ban put a write in doubt](bug-yard3-honest-ban-taken-for-a-forgery.md) | 2027-01-09 | Fixed |
| [Yard4: No parent stood in for a home whose disk hung](bug-yard4-nobody-stands-in-for-a-hung-home.md) | 2027-01-09 | Fixed |
| [Yard5: An edge on a new disk showed a record that it had shown deleted](bug-yard5-refilled-edge-shows-a-deleted-record.md) | 2027-01-09 | Fixed |
| [Yard5b: An empty edge that reaches only a cut-off parent shows a deleted record](bug-yard5b-last-parent-out-of-reach.md) | 2027-01-09 | Fixed |
