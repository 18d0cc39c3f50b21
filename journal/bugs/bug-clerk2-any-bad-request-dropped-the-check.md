# Clerk2: Any bad request dropped the check of a file's increments

2027-01-09. Fixed. Found by a model that read the fix of [Lead5c](bug-lead5c-export-of-a-cut-off-depot.md).

**How it showed.** In a test, a site refused the check with `bad_request`, and the import wrote its counts unchecked. An export that was refused likewise left out its increments, and exited with 0.

**Cause.** Both took any such answer for that of a site of release 2.0.

**Fix.** Import has no fallback: it stops, and says that 2.0 cannot check. Export does without increments only on 2.0's own words for an unknown parameter.

**Test.** `TestOnlyRelease2IsExportedWithoutIncrementsAndNoneImportsThemUnchecked`.

**Cost.** A file that names increments needs `--allow-behind` at a site of 2.0.
