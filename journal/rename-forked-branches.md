# Mend a dot that was used twice by renaming one branch

2027-01-05. Replaced by [finding forks](forks.md).

**The problem.** A machine that goes back to a snapshot of its memory may write before [any sign of that](memory-snapshots.md). Its origin then forks: two branches of edits have the same dots (R15).

A running hash beside each counter finds the fork. These ways to mend it were weighed, and only the last was built.

| option | why not |
| --- | --- |
| carry one branch by copies (R12) | a copy keeps its original's dot, so it is dropped like the original |
| make one branch again as new edits, and resync its holders | needs its author and all of its log, and other members' edits that replaced it name the old dots |
| **rename the branch wherever it is held** | chosen: any holder can do it alone, from its records, and all come to the same name. It costs every other member a state delta |

Two things name dots from outside the records. A **context** now marks each version with 16 bits of its time. A **running sum** that began before the fork goes on in
both branches, and so counted its start twice once they were two series. Rewriting the sum would make holders with and without a log differ for good. So the renamer
adds a version, which any number of them may do: an offset on the new series, and the shared amount as a sum of the old.

The same guest now ends with both writes at all three members, and `depot verify` agrees. The reverted member said `dots_used_twice`.

## What the schedules found

The stories all passed on `616c9b1`. Then 17 of the first 200 random schedules with a revert failed.

| cause | what was done |
| --- | --- |
| a member with neither branch took the start of one and the rest of the other, over links that were open already | each batch names 12 bits of the last one's time (`1fa601d`). A byte of the digest would do too, but a link has just carried the time, so this is free there |
| a peer gained the other branch after its link began, and then resynced the reverted member | a transfer compares digests too (`15243e4`) |
| a rename left a member with a lower count of edits, so all three took their disks for old, and waited for each other | that sign is ignored just after a rename |
| a context from the other branch named ancestors, or took another key's tombstone out of the trimming queue | both are left out |
| both lives gave one dot to one key, and an edit that replaced one version removed the other | **left.** It needs a removal that depends on the version's mark, in the store's merge, in pending removals and in state deltas. The oracle excuses it, if the edit was made before its replica knew of a fork |
| no log reached the end of the shorter branch: 5 of 600 schedules, all with logs of 16 KiB | **left,** and these schedules now have large logs. A digest for every batch, kept for good, would be 8.6 GB a day at full load |

After that, seeds 1 to 5,000 had one failure, 1555, of the last kind: a member that held one branch was resynced by a peer that had itself just been resynced, and so had no log.
Asking such a peer about its records would often find it, but would cost a pass over the log for each origin at every state delta. A branch was renamed in 916 of the last 2,000.

Leaving those two causes, and narrowing the schedules to pass, was wrong. [Trails and marks](trails-and-marks.md) mended both, and the schedules are strict again.

**Wrong guess.** We had taken first contact to be enough. It is for two members; with three, a branch can arrive behind a link's back.
