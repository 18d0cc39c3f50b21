# Reads1: A hung sync held up a read of a key that was on the disk

2027-01-06. Fixed.

**How it showed.** Found by running every test hundreds of times. `TestAHungLogSyncCostsOnlyTime` never ended in about one run of 300: its read of a durable key waited for the sync. No answer was wrong.

**Cause.** A read waits until the last edit of its key is on the disk, and knows that only to within a hash, whose seed is random. One of the story's hundred other keys hashed alike.

**Fix.** Once a sync has lasted a second, a read or a scan looks in the log for the edits that it really shows, as it does while a write waits for room.

**Test.** `TestAHungSyncHoldsUpNoReadOfAnotherKeyThatHashesAlike`. The story is unchanged.

**Cost.** Such a read goes through the log's unsynced entries. One that began in the sync's first second still waits for it.
