# Simulate whole clusters under random faults, and keep each bug as a story

2027-01-04. In force.

In this entry, a *stage* is an incoming state delta, and to *land* it is to install it; to *condemn* is to quarantine.

[The guide](../docs/testing.md#simulation) says how the schedules work. Each bug below is now a story in
`internal/sim/found_test.go` that failed before its fix.

**My wrong guess.** I expected the bugs to be in the rules: pending removals, landings, trimming. The oracle never saw a wrong
answer. The rules had been through an abstract model before any code was written, and the bugs were all in what that model left
out: Pebble's edges, stopping, and who waits for whom.

## 1. A power cut condemned a sound store

*Found* by seeds 2696 and 3189: after two power cuts in a row, "d has lost ... which it had acknowledged or shown". The store would
not open, for want of its manifest, so the node set it aside and went for a full resync. A depot with no link would have been out of service.

*Why.* At each start Pebble makes a new manifest, then a marker file that names it, and only then syncs the folder. Nothing in
POSIX orders two new names in one folder, and the simulated disk kept the second without the first. A journalling file system
may never do that, but we should not depend on it.

*Fix.* The store syncs the folder before Pebble may make a marker. `TestAPowerCutWhileTheStoreChangesManifestDamagesNothing`

## 2. A node that was stopping spun a core

*Found* as a hang, by seeds 63, 143 and 353: fake time stands still while anything spins, and half the profile was in Pebble's flush.

*Why.* A stopped replica refuses new tables, and Pebble tries a failed flush again at once. There was a pause for a failed disk,
and none for closing, which was thought too brief to matter. It lasts as long as the log's last sync.

*Fix.* The flush rests until the store itself closes. `TestAFlushRestsWhileTheNodeStops`

## 3. Asking for snapshots stalled all writes

*Found* as a hang, by seed 1282: a slow disk, and a peer that kept asking for a state delta.

*Why.* Each flush queues a memtable, and Pebble stalls writers once a few are queued. A caller that gave up left its
memtable in the queue, and the next one added another.

*Fix.* A flush begins only when the one before has ended. `TestSnapshotsThatWaitForASlowDiskDoNotStallTheStore`

## 4. A stalled write kept a node from ever stopping

*Found* as a hang, by seeds 3508 and 5297, with a landing stalled inside Pebble. In 5297 the node was waiting to close.

*Why.* Pebble's write stall cannot be interrupted, and ends only with a flush. A closing replica refuses flushes, so that the
store is never durable ahead of the log. Each half was right alone. A client's deadline could not end the stall either.

*Options.* Allowing the flush helps a clean stop, but not a failed disk. Abandoning the store leaks it. Neither was built.

*Fix.* Pebble's stalls are off. A writer waits for the same conditions before it enters Pebble, where it can give up and be told
`overloaded`. `TestAStoreThatCannotFlushRefusesWritesAndLetsTheNodeStop`

## 5. A removed member kept a link for good

*Found* by seed 3280, through a check of something else: after trimming had finished, new tombstones turned up. They came from a member
that had been removed.

*Why.* A removal closed that member's links and refused its calls. Our own call to it, begun before the removal and held up by a
partition, was neither. The member went on sending and receiving edits. A replay that follows the log had the same hole, seen by reading.

*Fix.* A link is checked as it is added, and a replay as it goes. `TestACallUnderWayWhenAMemberIsRemovedMakesNoLink`

## 6. One member's resync held up another's repair

*Found* by seed 11302: no convergence in 20 rounds. Bug 5 set the scene, but a full disk does as well.

*Why.* Before asking for a state delta, a member tries the log of the author of the missing edits, and tries again later if that is
busy. An author that needed a resync also answered "busy", for as long as it needed one, which can be for ever.

*Fix.* It gives another refusal, which nobody waits for. `TestAnAuthorThatCannotFinishItsResyncHoldsUpNobodyElse`

## 7. An I/O error at a start became a panic

*Found* once, among seeds 14000 to 21999: a division by zero inside Pebble.

*Why.* With its log turned off Pebble still leaves an empty one, and replays and flushes it at the next start. That can begin a
compaction. If opening then fails, the compaction runs on against a closed cache.

*Fix.* The empty logs are removed first. `TestAStartThatFailsLeavesNoCompactionRunning`

Seed 1985 also hung, on trimming that spun over one record during a transfer. The replica's own tests found and fixed that at the same time.

## One check was wrong

Seed 19972 failed the first long run: a member answered `syncing` after the cluster had converged. It had been cut off for longer
than the retention, and a peer had expired it, but it had missed no edit. So every clock was equal 30 ms before it heard that it must
resync, as promise 5 says it must. The check had declared convergence too early. It now also demands, within the same 20 rounds, that
no member holds another to be expired.

## What breaking the rules showed

Four of [the mutations](mutation-run.md) were not caught at first.
Two (R8, and R9's single step) fell to the replica's and the store's tests once those were written. Nothing noticed the other two: a
transfer that brings back the asker's own overwritten edit, and a sender with no lease. Each now has a test.

Transfers in random schedules were rare and over in a round trip: 100 schedules resumed 3. So there is a second family, of slow
transfers, in which 100 schedules resumed 70. It found no new bug, and 60 of them caught R8 in one run of two.

## The cost of fake time

The 8-day outage first took 36 s, most of it in a timer by which Pebble wakes ten times a second. On a simulated disk the store now
uses Pebble's scheduler without that timer. It is the one way in which the simulated store differs from the real one.

## The schedules in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

### What goes wrong

A seed chooses 2 to 5 members (one time in fifty, 11, so that not all are neighbours), the limits, and a few kinds of fault.

| where | faults |
| --- | --- |
| network | partitions; one pair cut; one direction cut; flapping; delays up to 700 ms; 4 KiB/s links; resets |
| power | cuts at any moment, or at the n-th write or sync of a chosen file, often twice over. None, half or all of what was not synced survives |
| disk | an I/O error at a chosen operation; a full disk; slow syncs; a wiped disk; a rollback to a snapshot, a copy or a backup |
| faltering disks, in schedules of their own | all reads, or some at random, fail for a while; the disk is read-only for a while, across restarts too; no descriptors are left. No read may be refused as damaged, nor fail over two rounds after the fault has ended, and no retry may be in doubt |
| rot | flipped bits and unreadable sectors in any file, at any time; lost and misdirected writes; hung syncs; a start on a full disk |
| transfers | ambushes: as a state delta is staged, its connection, its path, or the power at either end is cut. For one seed in four, each member loses power at its first chunk |
| split records, in schedules of their own | the same ambushes, each of which waits until the asker has staged some of a large record, and not all |
| time | wall clocks wrong by a minute to thirty years |
| members | joins; removals, drained and forced |
| uneven members, in schedules of their own | members that cannot be called, to the end; members whose links carry 2 KiB/s; one member's retention far shorter or longer; different log limits and lingers |
| aging, in schedules of their own | a power cut every few seconds, with origins retired as soon as they can be, and the other faults after that. In some, an expired member returns with later edits of a retired origin |
| floors, in schedules of their own | the ordinary faults, documents, aging, rot and wide records, with one entry in gone and a baseline every few rounds. One member is away for long, wall clocks are wrong, and members stop cleanly |
| reverts, in schedules of their own | a machine goes back to a snapshot of its memory, and its two or three lives may reach different members, while others are reached by none and then meet all at once. The operator then salvages one side. Dots are ambiguous, so a ledger knows writes by their values: each that some disk kept must be shown unless a writer saw it, and a counter must add up |
| troubled reverts | the same, while a counter is set, the machine's restarts retire its origins, its second life loses its store, and bits flip at another member |
| limits | logs of 16 KiB; a retention of 6 s; four siblings at most |

Clients put, delete, read and scan, in batches too, with contexts of any age from any member. Some are pinned by a
session, and some retry. Two more schedules keep a member away for 12 hours, and for 8 days, with longer gossip rounds.

### What is checked

| when | check | promise |
| --- | --- | --- |
| every read and scan | it shows exactly the puts that the replica's clock covers and no covered edit replaced, and each batch whole | 2, 5 |
| every read | its context covers what it shows, and every edit that is not yet stable | 2, 5 |
| every write | a refusal made nothing, and is for a context only if that needs stable edits which the member lacks; a retry made no second version; no dot is used twice | 1, 2 |
| every start | the disk has all that was acknowledged, shown or sent from it | 1, 3 |
| every pinned call | the replica has all that the client has seen, or says that the session is lost, and then only if its disk was | 3 |
| every step | no watermark passes a founder that has its disk and has never expired, and no such founder is `syncing` | 5 |
| a drained removal | the remover has every write that the leaver acknowledged | 1 |
| once faults stop | all are ready, with equal clocks and nobody expired, in 20 rounds plus the time for the bytes of repair (20 more at most) | 1, 4 |
| after rot | once every member has scrubbed, all damage is repaired within 15 rounds, unless every member has it over the same keys. The members are then salvaged, and each write that had a good copy on a sound disk must still be there | 1, 2 |
| after rot | a member whose disk has kept its word has no hole until its sender has had six rounds to repair it, nor, unless it has been syncing, until it has itself been refused a state delta. | 1, 4 |
| after rot in a log | a write may be lost only if, at a power cut, neither its member's store nor its log had a good copy, and the first member lacked it | 1 |
| 40 rounds on | everything is stable, and no tombstone is left | 5 |

The oracle is exact. A replica that has delivered a write must hide what its context saw, and all that those versions had replaced, and nothing else.

Sixteen rare paths are counted, from resumed transfers to lost sessions. A run of 100 schedules or more fails if it misses one.

A model test in `internal/transfer` cuts transfers between real replicas at any part, with restarts, power cuts and local writes between. It builds the package again with some thirty sizes shrunk,
so that a few short values fill parts, chunks and blocks. For a long run:

    go test ./internal/transfer -run TestTransfersThatAreCutAnywhere -v -timeout 0 -histories 2000

### What it does not cover

- **Losing every disk,** but in the mixed schedules. In the others the first member keeps its own, and makes the changes of membership.
- **Concurrent writes at one member.** They are sent one at a time, so that each one's dot is known even if its answer is lost. `TestRacingWritesReplaceJustWhatTheirContextsSaw` races them at real replicas.
- **Reads beside rot in a log and in a store at once.** Only the mixed schedules have both, or lose both manifests, and they judge only the end.
- **Watches and the HTTP layer,** which have tests of their own. [The outside check](../docs/testing.md#the-recorder) runs real processes under load.
- **CPU time.** Work takes no fake time, so nothing here says how fast anything is, or what overload does. [The model of a fleet](../docs/testing.md#the-fleet-model) does.
- **Scale.** Schedules have at most 13 members, 100 keys and a few thousand edits.
