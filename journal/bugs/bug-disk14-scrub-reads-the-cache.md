# Disk14: A scrub read the log from the cache

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of disks.

**How it showed.** A bit flipped on the disk under `log/own`, and `depot scrub` found nothing.

**Cause.** Only the store's scrub dropped a file's pages before it read them.

**Fix.** The log's does too.

**Test.** `TestAScrubReadsTheDiskAndNotTheCache`.

**Cost.** The log is read from the disk once in each scrub.
