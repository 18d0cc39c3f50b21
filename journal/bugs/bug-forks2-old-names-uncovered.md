# Forks2: Damage after a rename uncovers trails and queue entries under their old names

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

New schedules that mix reverts with damage found three ways in which a rename met a damaged store:

- The old name's trail came back. Links then saw no fork while every state delta did, so the members never converged. Such trails are now not believed while there is a hole, and are dropped and fetched again before it ends.
- A tombstone's place in the trimming queue came back, under a dot that no watermark would cover. The repair of the queue now drops it.
- A holder of a renamed branch had lost the fork's witness, took the new name beside the old, and renamed the branch a second time. Each end of a meeting now also looks for the other's head under the branch's other name, and no rename is chosen while trails are awaited.

`TestDamageAfterARenameUncoversNoTrailAndNoQueueEntry` shows the first two, and `TestAHolderThatHasLostAForksWitnessFollowsTheRename` the third. `TestTroubledRevertsThatOnceFailed` keeps the seeds. It costs a few more looks at the trails at each link's start once there has been a fork. Only in format 2 can a peer tell a member that it holds such a branch.
