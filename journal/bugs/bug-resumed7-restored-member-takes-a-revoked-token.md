# Resumed7: A restored member takes a revoked token while it waits

2027-01-09. Open. Found by models that reviewed release 2.0, which stated it as a limit (W21).

**How it shows.** A member is restored from a backup that predates a revocation, and is cut off. That token can read its status and members. Keys, roles and, since [Gate2](bug-gate2-revoked-token-ends-a-wait.md), every admin call get 503 (D49).

**Cause.** Nothing on the disk tells of the revocation, so the member cannot tell that token from a good one. Its first link brings the list.

**Why it is not built.** The safe refusal takes only tokens that were signed since the wait began. No token says when it was signed, so that would shut out the operator's own, and the monitoring, just when they are needed.

**Test.** `TestARestoredMemberTakesNoTokenThatItHadRevoked` is expected to fail.
