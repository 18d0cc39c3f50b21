# Client8: CR CR LF put a CR in each last cell

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** A query for a batch found no part. Separately, a CR LF inside a quoted cell was stored as LF.

**Cause.** `encoding/csv` takes one CR before each LF, whether that is at a row's end or inside a cell.

**Fix.** Such a row is parsed again without its line end. CRs inside quoted cells are put back from the text of the row.

**Test.** `TestCSVIsReadExactlyOrItsFaultIsNamed`.

**Cost.** A sheet with CR LF in a cell that was imported by 2.0 gave that cell a conflict if it was imported again, until [User3](bug-user3-two-line-cells-after-the-upgrade.md) was fixed.
