# Simulate whole clusters under random faults, and keep each bug as a story

2027-01-04. In force.

In this entry, a *stage* is an incoming state delta, and to *land* it is to install it; to *condemn* is to quarantine.

[docs/simulation.md](../docs/simulation.md) says how the schedules work. Each bug below is now a story in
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
