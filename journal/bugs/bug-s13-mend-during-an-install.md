# S13: a mend during an install forgets retired origins

2027-01-05. Fixed. Found by an independent review of storage in release 1.0.

**How it showed.** One copy of the table of retired origins was mended from the other between an install's flush and its manifest. After a restart the store had no hole, and lacked an origin that the install had brought.

**Cause.** An ingest needs the memtables to stay empty. The write lock keeps edits out, but a mend does not take it. Its old page lay above the new one for good.

**Fix.** A mend waits for an ingest that has begun.

**Test.** `TestAMendDuringAnIngestForgetsNoRetiredOrigin`. **Cost:** none.
