# Again1: An import that was run again brought back a deleted record

2027-01-10. Fixed. Found by a model that followed the guide's advice for an interrupted import.

**How it showed.** A crew deleted an imported part. The import was run again with `--skip-existing`, wrote the part again, and exited with 0.

**Cause.** A deleted key looks like one that the first run never reached.

**Fix.** [An import remembers the lines that it has saved](../import-progress.md).

**Test.** `TestAnImportThatIsRunAgainLeavesDeletedRecords` and `TestAnImportLearnsWhatBecameOfABatchThatWasInFlight`.
