# Lead5c: An import of a cut-off depot's export doubles a counter

2027-01-09. Fixed. Found by the model that fixed [Lead5b](bug-lead5b-import-just-after-a-cut.md), as its mirror image.

**How it showed.** In a test. A cut-off depot added 10 to a counter, and was exported. The file was imported at a member of the majority. The count became 20 once the link healed (D54, D26).

**Cause.** An export has only totals, and a number that is set adds to the increments that it had not seen.

**Fix.** An exported document names its cluster, and each origin's latest increment. Before each chunk, the import asks whether its site has those: a member by its clock or the record, an edge by the record. If not, it waits, and then exits with 5. Another cluster's increments never come, so they are not waited for. `--allow-behind` imports a count whose increments are lost for good.

This needs no clock, so `GET /v1/status?confirm=true` and its waits are gone, and with them Last2 and Last6.

**Rejected.** Writing the total with offsets for those increments. Offsets from a file would have to be signed, a parent drops an edge's offsets for sums that it lacks, and a counter's base would come back as a conflict.

**Tests.** `TestAnImportOfACutOffDepotsExportDoublesNoCounter` and `TestAnImportJustAfterACutDoublesNoCounter`.

**Cost.** One more field in such a line, which 2.0's import refuses, and one more read for each chunk that has any. A file that names no increments, such as a CSV or an export of 2.0, is a stocktake: like any number that is set, it adds to concurrent increments. For those, see [Buffer1](bug-buffer1-old-export-after-a-cut.md).
