# Clients29: An update that changed nothing dropped its precondition

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on real processes. Two callers claimed one bay by `update` with `if_absent`, one after the other, and both succeeded. So did two that set the same value with one `if_match`. All three clients did it.

**Cause.** An update that finds nothing to change returned before it looked at its options. `copies` was dropped likewise.

**Fix.** With a precondition or `copies` it sends an empty patch, so that the replica judges them.

**Test.** `TestEveryClientPassesTheSuite`, in `claims`.

**Cost.** Such an update now makes a write.
