# Lead5c: An import of a cut-off depot's export doubles a counter

2027-01-09. Open. Found by the model that fixed [Lead5b](bug-lead5b-import-just-after-a-cut.md), as its mirror image.

**How it showed.** In a test. A cut-off depot added 10 to a counter, and was exported. The file was imported at a member of the majority. The count became 20 once the link healed (D54, D26).

**Cause.** An export has only totals, and a number that is set adds to the increments that it had not seen.

**Why the importer cannot know.** In another history the same file is a stocktake of 10 from elsewhere, and the cut-off depot takes in 10 more. Its member has the same records, the same links and the same file, and 20 is right. Refusing whenever any member is away would stop nearly every import of a large cluster.

**Likely cure.** An export would have to name the running sums in each total, and an import replace just those. That is a new form of file, and has not been built.

**To avoid it.** Do not import a cut-off depot's export into its own cluster. Its edits come by themselves, or by `depot salvage`.

**Test.** `TestAnImportOfACutOffDepotsExportDoublesNoCounter` is expected to fail.
