# Dusk6: A sound row stops an import under a header that has a digit

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break [Ticket8's fix](bug-ticket8-a-header-with-a-year.md), which caused it.

**How it showed.** The row `1001,wagon,depot,York,5200` under `wagon,kind,at,depot,km2026` stopped an import (G40).

**Cause.** It has the key's name and one more, as a second header would.

**Fix.** A *figure* is a number with no letter and no year. A row that has one is data, unless the first header has one too.

**Rejected.** Asking that each cell with a digit be one of the header's names with other digits. `Feb 26` after `Jan 26` would then be read as a row, in silence.

**Test.** Rows of `TestCSVIsReadExactlyOrItsFaultIsNamed`, and this bug's scene.

**Cost.** A second header that moves the key's column, and adds a column called `2`, is read as a row. [Dusk6b](bug-dusk6b-a-row-that-could-be-a-header.md) remains.
