# Access1: One batch of indexed arrays took every member past its memory

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of access and limits.

**How it showed.** A lawful batch of 3 MB made four million index entries. Members passed 2.5 times `--memory`, and again at each restart.

**Cause.** An index could be flushed only between two entries of the log.

**Fix.** `index.replace`, through which every change of a row goes, flushes a memtable that has reached twice its limit. The checkpoint's `Begun` says how far rows may be ahead of its position, and after a restart the edits up to there are followed by reading their documents. Leaving the rest of the batch to the builder was the other way, but queries would have been refused meanwhile, and the builder had the same fault over 16 documents, and over any number of deleted ones.

**Test.** `TestAnIndexFlushesWithinALargeBatchAndSurvivesACrashThere`. Its crashes also pass without `Begun`: no history was found in which following an edit twice goes wrong, but nor was that shown to be safe.

**Cost.** A query that is catching up may wait for such a flush. One document's entries, 4,096 at most, are still held at once.
