# Disks52: A read-only start sends a write that a power cut can still take, and its retry is made again

2027-01-06. Fixed. Found by the random schedules.

**How it showed.** Now and then `TestSchedulesOfFalteringDisks` failed at seed 9100246: "b has …, which left a before it was on the disk". The judge is right, and R5 is broken.
The edit had not been acknowledged, so no acknowledged write is lost, and the author gets it back from the first peer that it meets.
But the power cut takes its idempotency record too. Until that meeting the author answers as a sound member, and makes a retry a second time.

**Cause.** The disk turned read-only between the write and its sync. The program was restarted, and read the entry from the system's memory. Such a start cannot sync, and sends the entries beyond `log/synced`, since they may have been acknowledged
([S11](bug-s11-disk-that-takes-no-writes.md)). It can leave no note of that for the next start.

**Fix.** Before own entries are written, `log/synced` is told which positions are pending, and the note of their sync ends that. A read-only start whose log ends among pending entries counts them as not synced, as the run before it did.
A killed process leaves both notes in the system's memory, so that is nearly always exact. The member never syncs the first note while the log runs, but the system may write it out, and a power cut then take the second.
So the entries are held for ten minutes only, after which no retry is owed. If they then leave, and a power cut takes them, their author catches up as before.

A first version also held back the copies that a shadow had been writing when its memory ran out. `TestMoreWritesLeaveAReadOnlyDiskThanItsMemberHasMemory` showed that before it was merged.
An independent tester of the fix found that a start held back a forced removal, and yet refused that member by it. A power cut then took the removal, and the member stayed shut out.
So nothing is held if a pending entry changes the roster: `TestARemovalThatAReadOnlyStartActsOnLeavesIt`. That was never released either.

**Not chosen.**
- To hold back all that is beyond `log/synced` strands acknowledged writes, since that file lags after a power cut.
- To do so only within one boot strands them too, if the file system has been mounted again, as it often is after an error.
- The mended disk looks just as it does after any power cut during a write. So to put retries in doubt there would refuse them after every power cut.

**What is left.** A shadow opens the log as a writable one, and has put the pending entries into its store before it sends anything. To drop them there instead would lose an acknowledged write if the note were old.
A write that shares its sync with a change of the roster leaves with that, as before. So does any in format 1 ([Disks53](bug-disks53-poll-misses-what-is-held-back.md)).

**Tests.** `TestARetryIsMadeOnceThoughAPowerCutTookWhatAReadOnlyStartHadRead`, `TestAWriteLeavesADiskThatFailsDuringItIfAcknowledgedAndOnlyIfSynced`, `TestAnAcknowledgedWriteLeavesAReadOnlyDiskThatCallsItPending`.
The seed passed 100 plays of 100, and failed 4 of 100 without the note. `TestARetryIsMadeOnceThoughAShadowSentWhatAPowerCutThenTook` is expected to fail.

**Cost.** One more write of a sector, with no sync, for each sync of own edits. Its time was not measured. A failure to write the second note now fails the disk, unless it is for want of room.
The acknowledged writes of the log's very last sync leave a read-only disk ten minutes late, if the second note lacked room or a power cut took it and left the first. `unsent_edits` counts them meanwhile. The format is the same: the positions are in a note's padding.
