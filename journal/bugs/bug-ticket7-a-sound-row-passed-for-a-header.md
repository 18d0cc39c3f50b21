# Ticket7: A sound row passed for a second header

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break [Clerk3's fix](bug-clerk3-a-second-header-with-other-columns.md), which had caused it.

**How it showed.** The row `W-1001,wagon,W7,York,depot,$12` stopped an import, since two of its values were columns' names (G40).

**Cause.** Only a cell that began with a digit showed that a row was data.

**Fix.** A digit anywhere does.

**Test.** A row of `TestCSVIsReadExactlyOrItsFaultIsNamed`.

**Cost.** A second header that adds a column such as `axle2`, and moves the key's column, is read as a row. The guide's table says so.
