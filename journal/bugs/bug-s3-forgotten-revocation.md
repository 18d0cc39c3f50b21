# S3: a revoked token works again once the roster and its copies are damaged

2027-01-05. Fixed. Found by an independent review of storage in release 1.0.

**How it showed.** The roster's records and both copies of their values were holes. After a restart, a member that was cut off knew only its founders, and answered an admin token that it had revoked.

**Cause.** A copy that was lost twice was mended to nothing, which read as an empty roster. A read error that passed was enough ([S1](bug-s1-read-error-that-passes.md)).

**Fix.** The store notes that the copy was lost. A running member writes it again from memory. One that finds this at a start answers every token with 503 `damaged` until a peer has repaired the records.
The status, and the calls that list and accept a loss, stay open, or a cluster of one could never go on. It must still link in order to be repaired. [Disks5](bug-disks5-loss-accepted-without-a-roster.md) keeps revoked tokens and removed members from both.

**Tests.** `TestAMemberKnowsWhetherItMayHaveForgottenARevocation`, `TestAMemberThatHasLostItsRosterTrustsNoToken`.

**Cost.** Such a member answers no client until it is repaired. The store has one more key, which release 1.0 ignores.
