# Core3: A conditional write to a busy document never ended

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of records and contexts.

**How it showed.** `If-Match: *` on a document of 90 kB, which 24 others were incrementing, got 503 after 20 seconds, every time.

**Cause.** Any change between the check and the commit made the write begin again, though the condition still held. It queued behind the other writers in between, so there always was one.

**Fix.** If only existence was asked for, and the record's heads still show a live version or sum under the write lock, the write goes on.

**Test.** `TestAConditionOnALargeDocumentIsAskedAgainOnlyIfItMayHaveFailed`.

**Cost.** The write lock is held while those heads are read.

**Not chosen.** Holding the key's lock from the check on does not keep out peers' edits. Judging the condition earlier would let a write succeed after a reader had seen a peer's delete.
