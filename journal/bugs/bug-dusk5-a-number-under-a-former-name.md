# Dusk5: Go's Update stores a rounded number that its type reads from another name

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break the fixes of Go's updates.

**How it showed.** A type read `serial` into a `float64` that it wrote as `number`. `Update` stored 2^53+1 rounded, with no error (G57). Release 2.0 has this too.

**Cause.** `keepsRounded` pairs numbers by their place.

**What failed.** Pairing them by value refused sound updates, and missed others (Ticket3, Ticket4).

**Fix.** `movesRounded` looks for a stored number that is not shown, and whose `float64` or `float32` is shown and would be written. It then passes the value through the type again, with that number changed. The update is refused only if the rounded number goes, so a default or an undeclared number cannot pass for it.

**Test.** `TestUpdateStoresNoRoundedNumberThatItsTypeHasMoved`, and this bug's scene.

**Cost.** Four more scans of the value, and at most one more trial. [Dusk5b](bug-dusk5b-a-number-that-its-type-moves-and-rounds.md) remains.
