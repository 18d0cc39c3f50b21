# Shed9: A member counted a retry twice after damage

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** Both copies of a running member's idempotency record were damaged. It said `retries_in_doubt`, and still made a retry again if `Idempotency-First-Attempt` held a session.

**Cause.** Any session of the present incarnation passed as proof that the key was drawn after the loss. A repair begins no new incarnation.

**Fix.** The store remembers its position at the loss, and a session from before that proves nothing. A write that was drawn after a later session has a later position, so its record is not among the lost. A restart need not keep the position, since it ends the incarnation.

**Test.** This bug's scene.

**Cost.** After such a loss, a client behind a proxy may get `outcome_unknown` for a write that was new. That answer carries a session for its next.
