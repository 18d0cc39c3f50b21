# Rollout8b: An import waits for an edge's increment whose receipt was given up too

2027-01-09. Open. Found by the tester of [Rollout8](bug-rollout8-import-waited-for-a-given-up-sum.md), a model. The fix of Lead5c caused it.

**How it shows.** In a small store, one damaged block holds both the record and the receipts. After the give-up, the import from a backup exits with 5 until it is given `--allow-behind`, as the runbook says (D54). So does an import at an edge, which has no other edge's receipts.

**Cause.** Nothing is left to show that the increment was made.

**Rejected.** Passing any increment whose receipt would lie in a given-up range. That range also covers streams that begin later, so a cut-off edge's export could double a count, for good.

**Not tried.** An export could name its generation, so that only those from before the give-up would pass.

**Test.** `TestAnExportBringsBackAnEdgesCountWhoseReceiptWasGivenUp` is expected to fail.
