# Give a slow disk a sidecar for its log

2027-01-10. In force.

## The problem

With 200 ms added to each sync, and a peer's edits streaming in, [a save took 3.2 syncs](slow-disks.md#saves-and-reads-not-cured), and a read of a record that had just changed took 2.3.
An own edit may enter the own stream only once the window has synced the peers' edits before it. Otherwise [a power cut and damage would leave the same bytes](bugs/bug-twins1-cut-of-an-acknowledged-edit.md).
So each group took two syncs in turn, and a save waited for half of one group and all of the next.

## The design

The trouble is that the second copy lacks the edits that come before it. So a slow disk writes the whole group, with the peers' edits, to a third file, the *sidecar*, and syncs that beside the window.

1. The group goes to the window and to one of the sidecar's two files. Both are synced at once, and so is what the last group left in the own stream.
2. The own edits are appended to the own stream, with no sync, and are acknowledged. They have two durable copies.
3. The next group uses the other file. Its sync makes the own stream durable, which frees the first.

The rule about the own stream is unchanged, so a start still never cuts an own edit, and no existing file has a new form. A start reads the sidecar into memory, and fills from it whatever either stream lacks.
If the window has lost its end, the sidecar has the peers' edits too, so the member carries on where it used to set its log aside.

- A disk is slow after four syncs in a row of over 50 ms. One quick sync ends that. On a quick disk the second sync costs a save about 140 µs, and the sidecar would write every edit twice.
- A group of over 4 MiB, one whose earlier edits are already in the window unsynced, and one that the sidecar cannot take, go by the two syncs.
- It needs level 4, since release 3.0 would not read it.
- The files go ten seconds after their last use, and at each purge, so that an erasure leaves nothing there.
- A start removes a file that it cannot read. Its positions may be used again, and its sector may recover.
- A start syncs a file that it needs, which a failed sync may have left in the cache alone. An erasure waits while such a file is kept. A second reading found that we had missed both.

## The figures

Three members. One has 200 ms added to each sync by `strace`, and takes 100 saves and 200 reads a second while a peer makes 5,000 edits a second. One run of each, side by side, on a busy machine.

| ms: median (p99) | before | after | target |
| --- | --- | --- | --- |
| a save | 629 (841) | 323 (430) | 320 |
| a read of one of the hundred busiest records | 462 (777) | 183 (389) | 200 |
| a scan of those | 603 (818) | 335 (430) | |
| an edit here is shown at the others | 674 (878) | 345 (426) | |
| a peer's edit is shown here | 686 (819) | 331 (432) | |

So a save takes 1.6 syncs, and such a read 0.9. A read whose record has surely just changed takes 1.6, as the scan shows.
`strace` delays each sync by itself. A disk whose delay is a queue gains less, since it now has three files to sync at once. That was not measured.

Bulk has no peers' edits in its way, and is unchanged. Batches of 500 make 9,000 edits a second with 8 writers, and 21,000 to 22,000 with 32.
**The target of 20,000 is missed with 8.** They would have to share every sync, and take no time between two.

## The other options

All were argued, and not built.

| option | why not |
| --- | --- |
| Sync both streams at once if the edit depends on no unsynced one | It was the plan. But a start must then deliver an edit beyond a gap, which changes sessions, read-only starts and logs that are set aside. |
| Hold peers' edits back during each sync | It changes no file. But it needs a gate on saves too, delays relays, and throttles a catch-up to one window of credit for each sync. |
| Give peers' edits twins in the own stream | That stream keeps edits until they are stable, so an absent member would fill it with everybody's. |
| Sync the sidecar and the own stream's new edits at once | The own stream could then outlive both others, and a start would have to cut it again. |

## The tests

`storage/wal/sidecar_test.go` cuts the power before every write, and again during the start that follows. Each time the log must open with no damage, and must give every acknowledged edit without its window.
The schedules' slow disks reach the sidecar as they are. We also played the schedules with every disk taken for slow.

## A fault that the race detector's timing found

The test of power cuts failed in some runs under the race detector, which let the sidecar's sync finish before the window's. Two cuts in turn could then lose another member's edit from the log, which the start took for damage.
The second cut came while a start rewrote the short segment, and left two files with one first position. The next start marked the wrong one as repairable, so nothing held the sidecar back. It now marks the one that it keeps, and `TestTheSidecarOutlastsARewriteThatAPowerCutInterrupts` fails without that.

Our first guess was that a roll had retired the sidecar before the old file was removed. Closing that gap did not cure the test. The gap is real by reading, so it stays closed, but no test shows it.
