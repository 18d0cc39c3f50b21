# Clients14: Forked Python processes read each other's answers

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on a real member with no fault. A client made one call, and was then used by a pool of processes. 213 of 300 reads returned another key's record, and two refused writes were reported as made.

**Cause.** A child inherits its thread's kept connection.

**Fix.** A connection is used only by the process that made it.

**Test.** `TestAPythonProcessLeavesItsParentsConnectionAlone`.

**Cost.** None.
