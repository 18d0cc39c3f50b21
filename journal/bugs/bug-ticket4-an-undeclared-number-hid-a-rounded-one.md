# Ticket4: Go's Update stored a rounded number beside an undeclared one

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of [Signal6](bug-signal6-numbers-paired-by-place.md), which had caused it.

**How it showed.** A `float32` stored 16777217 as 16777216, with no error, if an undeclared field had that value (G57).

**Cause.** `keepsRounded` counted values over the whole document, so the two cancelled.

**Fix.** It pairs numbers by name and place again.

**Test.** `TestUpdatePairsNoNumberWithAnUndeclaredOne`.

**Cost.** Parts of Signal6 are open again.
