# T2: One document with large cuts made every state delta fail

2027-01-05. Fixed. Found by an independent review of transfers in release 1.0.

**How it showed.** A document whose cuts added up to over 32 MiB went in one frame, which the asker refused. Every sender had it, so the asker never caught up. A range repair of it had the same fault.

**Cause.** A page of a record was measured by its values alone.

**Fix.** A page counts cuts too.

**Test.** `TestLargeCutsMakeNoLargePartOfAStateDeltaOrARepair`. It cost nothing.
