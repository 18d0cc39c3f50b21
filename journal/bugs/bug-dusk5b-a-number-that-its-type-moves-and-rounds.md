# Dusk5b: Go's updates miss a number that their type moves, and rounds by its own rule

2027-01-10. Fixed. Found by the model that fixed [Dusk5](bug-dusk5-a-number-under-a-former-name.md). It is what that and Signal6b leave.

**How it shows.** A type shows 1.234 under another name, and writes it with two decimals. An update stores 1.23, with no error (G57). So it may with a float, if the type refuses the changed number that it is tried with.

**Cause.** A moved number is recognised only as a `float64` or a `float32` would round it.

**Why that was not widened.** A trial shows that one number depends on another, and not that it was meant to equal it. A type that turns kilometres into miles would be refused for good. Pairing by nearness has failed before (Ticket3).

**Fix.** A shown number that is not stored, and is within a half of a stored one that is not shown, may not be written. `UpdateDoc` [refuses where it guessed](../update-without-guesses.md).

**Test.** `TestGoCopiesNoNumberThatItsTypeMovesAndRoundsByItsOwnRule`.
