# Record4: A collapse left the index and the list of conflicts wrong

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, checking the promises against a record.

**How it showed.** A member read [Record3](bug-record3-compressed-patches.md)'s document whole, but its query missed it, and its conflict was not listed.

**Cause.** Both views were worked out while the merge was partial. A collapse then made it whole, and told neither.

**Fix.** A collapse no longer changes any read. See [dead parts](../dead-parts.md).

**Test.** `TestLongHistoriesGiveTheSameAnswersWithACollapseAlwaysAndNever`.

**Cost.** None. A row that release 2.0 left wrong stays so until the document is edited or the index is built again.
