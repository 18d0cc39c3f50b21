# Batches1: A batch that a damaged log has lost still counts its increment

2027-01-06. Fixed, with [two copies](../two-copies-of-own-edits.md). The rest of this entry is from before that.

**How it shows.** Found by the promise check (`depot-lab record --faults all`, seed 214765406), and repeated on real processes, in release 1.0 too. A cut-off depot makes a batch of a put and an increment of -100, and later adds -1 to that counter.
A flipped bit takes the batch from its log. The later increment is recovered, and every member then lacks the put and shows both increments, though a batch is promised to be made whole or not at all. The depot says `log_unreadable`.

**Cause.** An increment carries its origin's running sum (R22), which includes the lost one. A lost patch likewise keeps its increment, and loses its other fields.

**Why it is open.** The put has no copy left, so the batch can only be made whole by taking the increment off. That throws away an acknowledged increment which can still be read, against the first promise.
It would also be wrong if the batch came back, as it may from a member that was removed, or from a backup. So one promise or the other is broken, and keeping the increment loses less. No fix was built.

**Test.** `TestABatchThatALogHasLostIsGoneAsAWhole` is expected to fail.
