# T1: A patch after a read spun on a core

2027-01-05. Fixed.

**How it showed.** At an idle member, a patch of a document of some hundreds of small patches spun for 20 s and answered 503, and so did every retry.

**The cause.** A read cached the record's shape as small, and the store then rewrote it as wide, which is no edit. The write found it wide and began again, with the same cached shape.

**The fix.** The next attempt measures the record, and does not ask the cache.

**The test.** `TestAPatchIsAnsweredThoughItsRecordBecameWideAfterARead`.

**The cost.** None.
