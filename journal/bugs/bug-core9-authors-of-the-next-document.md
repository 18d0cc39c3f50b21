# Core9: A scan gave a conflict the authors of the next document

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the core.

**How it showed.** A query with `scan` put the conflicting values of `wagon/0` down to "driver.thr" and "guard.four", who had written `wagon/1`.

**Cause.** A view copied each value, but its author still pointed into the walk's buffer, which the next record overwrote.

**Fix.** A view copies the authors of its conflicts and of its sources. Copying in `version.source` would have done too, but a merge calls that for every field.

**Test.** `TestAScanGivesEachConflictItsOwnAuthors`. `TestQueriesAnswerAsScansDoOnGeneratedHistories` compared only the number of conflicts, and its writes had no authors. It now compares whole conflicts.

**Cost.** One allocation for each conflicting value or source that is shown.
