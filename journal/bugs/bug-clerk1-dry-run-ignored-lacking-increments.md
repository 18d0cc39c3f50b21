# Clerk1: A dry run passed a file that the import then refused

2027-01-09. Fixed. A tester's lead, reproduced by the model that fixed it.

**How it showed.** At a member that lacked the file's increments, `import --dry-run` said "would import 1 value". The import exited with 5, and said "the member is behind", though its status showed it level, and advised waiting for that status.

**Cause.** A dry run skipped both checks of the site, and the two refusals shared one error.

**Fix.** A dry run makes the same checks. Lacking increments have their own message and advice.

**Test.** `TestAnImportOfACutOffDepotsExportDoublesNoCounter`.

**Cost.** To check a file at a cut-off site, give `--allow-behind` too.
