# Disks52: A read-only start sends a write that a power cut can still take, and its retry is made again

2027-01-06. Open. Found by the random schedules.

**How it shows.** Now and then `TestSchedulesOfFalteringDisks` fails at seed 9100246: "b has …, which left a before it was on the disk". The judge is right, and R5 is broken.
The edit had not been acknowledged, so no acknowledged write is lost, and the author gets it back from the first peer that it meets.
But the power cut takes its idempotency record too. Until that meeting the author answers as a sound member, and makes a retry a second time.

**Cause.** The disk turned read-only between the write and its sync. The program was restarted, and read the entry from the system's memory. Such a start cannot sync, and sends the entries beyond `log/synced`, since they may have been acknowledged
([S11](bug-s11-disk-that-takes-no-writes.md)). It can leave no note of that for the next start.

**No fix was built.** To hold those entries back would strand acknowledged writes, which is worse: `log/synced` is not synced before an answer, so it lags after a power cut, and a failure to write it is ignored.

**What might cure it.** Hold them back only if the machine has not been booted since `log/synced` was written, and acknowledge nothing if that file cannot be written. After a boot all that can be read is on the disk. That needs the boot's identity in the file, and a new way for a write to fail.

**Test.** `TestARetryIsMadeOnceThoughAReadOnlyStartSentWhatAPowerCutThenTook`, which is expected to fail.
