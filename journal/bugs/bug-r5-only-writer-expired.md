# R5: The only writer was expired

2027-01-05. Fixed. Found by an independent review of replication in release 1.0.

**How it showed.** Among twelve members with two neighbours each, one wrote without a pause. After a retention it was refused, and made a full resync.

**Cause.** Its reports came later than nearer members', so they always seemed behind the median, and it had no others' edits to advance by.

**Fix.** A member that has all that this one had ten rounds ago is not behind.

**Test.** `TestTheOnlyWriterIsNotExpired`.

**Cost.** None is known.
