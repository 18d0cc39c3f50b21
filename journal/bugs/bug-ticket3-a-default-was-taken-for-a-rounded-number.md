# Ticket3: Go's Update took a default for a rounded number

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of [Signal6](bug-signal6-numbers-paired-by-place.md), which had caused it.

**How it showed.** A type supplied 2, beside an undeclared 2.8. Every update was refused.

**Cause.** `keepsRounded` paired numbers from anywhere in the value, by nearness.

**Fix.** It pairs them by name and place again.

**Test.** `TestUpdatePairsNoNumberWithAnUndeclaredOne`.

**Cost.** Parts of Signal6 are open again.
