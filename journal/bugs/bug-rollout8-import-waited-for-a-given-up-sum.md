# Rollout8: After a give-up, an import waited for an edge's increment that would never come

2027-01-09. Fixed. Found by an independent tester, a model, that followed the runbook. The fix of [Lead5c](bug-lead5c-export-of-a-cut-off-depot.md) had caused it.

**How it showed.** An edge added to a counter, whose record was later given up. The import from a backup saved nothing, and exited with 5 every time (D54).

**Cause.** A member knew that it had had an edge's increment only by the record, since its clock has no labels.

**Fix.** It also goes by the stream's receipt, which is written with the operation. The runbook's step names `--allow-behind`.

**Test.** `TestAnExportBringsBackAnEdgesCountThatWasGivenUp`.

**Cost.** One more read for each increment that the record lacks.

**What remains** is [Rollout8b](bug-rollout8b-the-receipt-was-given-up-too.md), which is the tester's own case.
