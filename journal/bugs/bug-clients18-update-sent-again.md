# Clients18: An update that was sent again said that it had not been made

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on real processes. Python's `update` of a counter lost its answer, and was sent again with its key, as the error advises. It raised `idempotency_mismatch`, and a plain error means that a write was not made. A program that believed it would count twice. Go and JavaScript did the same.

**Cause.** An update reads again, so its second patch has another context.

**Fix.** It reports that as an unknown outcome, whose cause says that the first write with that key was made. It cannot report success, since the key may have been another write's.

**Test.** `retries` in `TestEveryClientPassesTheSuite`.

**Cost.** Every further attempt gets the same answer, so a program must look at the cause. One that goes on past the documented ten minutes writes twice, as a tester of the fix showed.
