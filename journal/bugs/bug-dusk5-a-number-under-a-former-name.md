# Dusk5: Go's Update stores a rounded number that its type reads from another name

2027-01-10. Open. Found by an independent tester, a model, that was trying to break the fixes of Go's updates.

**How it showed.** A type read `serial` into a `float64` that it wrote as `number`. `Update` stored 2^53+1 rounded, with no error (G57). Release 2.0 has this too.

**Cause.** `keepsRounded` pairs numbers by their place.

**What failed.** Pairing them by value refused sound updates, and missed others (Ticket3, Ticket4).

**Test.** This bug's scene is expected to fail.
