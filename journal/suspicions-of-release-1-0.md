# Settle what the reviews of release 1.0 only suspected

2027-01-06. In force, as a record of that release.

The reviews that found [the bugs](bugs/README.md) also named faults that they had not reproduced. This is what came of each.

| suspicion | what came of it |
| --- | --- |
| The answer to a write is in no budget | Real: [A5](bugs/bug-a5-contexts-outside-the-budget.md). Its contexts go into the log even with no idempotency key, and must: edit recovery reads a write's ancestors there |
| Slow syncs stall the watch of a busy key | Real: [A4](bugs/bug-a4-watches-never-report.md) |
| An increment inside an array is stored as text | Real: [D11](bugs/bug-d11-counter-in-an-array.md) |
| A token that cannot read finds a count by its overflow | Real: [Clients2](bugs/bug-clients2-write-only-token-reads-counts.md) |
| A huge integer stops the Python client | Real: [A8](bugs/bug-a8-rounded-numbers.md) |
| The archive example misses removals | Real: [Clients3](bugs/bug-clients3-archive-misses-removals.md) |
| `depot verify` passes a document that it read in part | Real: [Clients1](bugs/bug-clients1-verify-of-documents.md) |
| `Depot-Copies` counts a disk that does not exist | Real: [A11](bugs/bug-a11-copies-from-the-watermark.md) |
| A refill with a slow clock forgives too little | Real: [Trust1](bugs/bug-trust1-refill-with-a-slow-clock.md) |
| A refill behind NAT knows only outdated addresses | Real: [Trust2](bugs/bug-trust2-outdated-addresses.md) |
| A patch's context forgets a field | Real: [C14](bugs/bug-c14-older-value-shows.md) |
| A partial document of counters never recovers | Real. It can now be deleted in pieces: [D10](bugs/bug-d10-too-many-sums.md) |
| A state delta leaves out the end of a gap's trails, and a fork's correction has no bound | Both real: [D9](bugs/bug-d9-paths-in-trails.md) |
| The simulation's wrong clocks reach no edit | Real. An edit now takes its time from the node's wall clock |
| An older page of retired origins is taken unchecked | Real: [S4](bugs/bug-s4-store-set-aside-for-a-read-error.md) |
| Applying the log again forgets pending removals | Real: [P4](bugs/bug-p4-acceptance-undoes-removals.md) |
| A loss is declared though the log could not be read | Real: [C16](bugs/bug-c16-loss-declared-after-failure.md) |
| A backdated repair passes over what it cannot read | Real: [Disks2](bugs/bug-disks2-later-changes-passed-over.md) |
| One corrupt inode fails every start | Real: [Disks3](bugs/bug-disks3-corrupt-inode.md) |
| A read error that passes drops a segment with unsent edits | Real. The segment stays, and is read again: `TestAWriterThatWaitsForRoomGoesOnOnceTheDiskReadsAgain` |
| An empty member exits if its disk fills in its first start | Real: [S5](bugs/bug-s5-start-on-a-full-disk.md) |
| A tombstone stays for ever | Real: [Holes5](bugs/bug-holes5-uncovered-tombstone.md) |
| `Depot-Behind` understates after a clock is set back | Real: [Behind1](bugs/bug-behind1-clock-reset.md) |
| Idempotency records never expire under restarts | Real: [Logs6](bugs/bug-logs6-restarts-keep-records.md) |
| Two refusals tell of a record before its sync | Real: [Refusals1](bugs/bug-refusals1-before-the-sync.md) |
| A stuck member never expires | Real: [M3](bugs/bug-m3-restarts-forgive.md) |
| Large cuts stop a range repair too | Real: [T2](bugs/bug-t2-large-cuts.md) |
| A sender resumes from another store | Real by reading: [Transfers4](bugs/bug-transfers4-resumed-from-a-trimmed-store.md) |
| An offer's size goes by the average record | Real: [Transfers3](bugs/bug-transfers3-outgrown-offer.md) |
| A user's quota strands writes and fails scans | It does not show in the free space, so a write does come to wait, as in [Disks10](bugs/bug-disks10-reads-wait-for-the-log.md). The member still sends, scans other keys and hears revocations, after a restart too: `TestAMemberAtItsQuotaAnswersSendsAndHearsRevocations` |
| A clock that is five years fast cuts a depot off | True by reading, and meant: by that clock its peers' certificates have ended. It is a partition, which loses nothing. [Security](../docs/deploy.md#certificates) says so |

## Not settled

- **A doubtful counter in a record of one version would not be listed as a conflict,** since the index wants two. Two searches found no such record. Only a fold of release 1.0 makes a counter doubtful ([Folds1](bugs/bug-folds1-old-folds.md)), and a read would still show the conflict.
  Listing it would take a merge of every document in every sweep.
- **Runs that left nothing to trace.** One mixed schedule never ended, and did not do so again in ten replays; it fits [C10](bugs/bug-c10-retired-fork.md). Seed 5497 of the reverted machines never replayed, and fits [K9](bugs/bug-k9-both-branches-renamed.md).
  Two runs of real processes waited 40 and 90 s for equal clocks, at a load average of 237.
- **Twenty failed schedules with reverts and rot** were not traced one by one. That family is now in the suite, as `TestSchedulesOfTroubledReverts`, and [Forks1](bugs/bug-forks1-trail-out-of-reach.md) has the seeds that still failed.
