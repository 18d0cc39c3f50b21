# Core8: Reads of one document of counters exhausted the memory

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of records and contexts.

**How it showed.** Eighty clients read a document with 80,000 running sums. A member with `--memory 256MiB` took up to 900 MiB.

**Cause.** Each read parsed the whole header to see whether its context needed a frontier, before it had taken the key's turn.

**Fix.** A wide record always gets a frontier, with no look at its header. The peak is now 269 MiB.

**Test.** `TestAWideRecordsHeaderIsNotParsedToFindItsFrontier`.

**Cost.** A read of a wide record may wait for the sync of an edit of another key.
