# Public4b: A proxy's bare 204 passes for an administrator's delete

2027-01-09. Open. Found by the model that fixed [Public4](bug-public4-a-maintenance-page.md), as a case that its fix leaves.

**How it showed.** In a test. A stand-in for a proxy answered 204 by itself, and `depot role delete` exited with 0 (D53). The deletes of issuers, schemas, indexes and blocks are judged alike.

**Cause.** A member sends nothing else for those calls, and release 2.0 has no header to tell its answer by. See [the decision](../whose-answer.md).

**To avoid it.** After deleting a role, issuer, schema, index or block through a proxy, list them to see that it has gone.

**Test.** `TestAProxysBare204DoesNotPassForADelete` is expected to fail.
