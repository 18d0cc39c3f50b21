# Clients29: An update that changed nothing dropped its precondition

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on real processes. Two callers claimed one bay by `update` with `if_absent`, one after the other, and both succeeded. So did two that set the same value with one `if_match`. All three clients did it.

**Cause.** An update that finds nothing to change returned before it looked at its options.

**Fix.** It judges the precondition by its read. If that fails it sends an empty patch that can match nothing, so the replica refuses it, or says that an earlier attempt under its key was made.
An update that writes nothing awaits no copies, and reports none.

A first fix sent an empty patch whenever there was a precondition or `copies`. An independent tester of it found that this brought a deleted document back as `{}`. That was never released.

**Test.** `TestEveryClientPassesTheSuite`, in `claims`.

**Cost.** One more request for an update that is refused so.
