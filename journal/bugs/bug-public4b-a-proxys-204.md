# Public4b: A proxy's bare 204 passes for an administrator's delete

2027-01-09. Fixed. Found by the model that fixed [Public4](bug-public4-a-maintenance-page.md), as a case that its fix leaves.

**How it showed.** In a test. A stand-in for a proxy answered 204 by itself, and `depot role delete` exited with 0 (D53). The deletes of issuers, schemas, indexes and blocks are judged alike.

**Cause.** A member sends nothing else for those calls, and release 2.0 has no header to tell its answer by. See [the decision](../whose-answer.md).

**Fix.** The cause was misread: 2.0 sends `Depot-Session` with each of those deletes but an index's. The clients now demand it. After deleting an index, they and the console list the indexes, and report doubt unless it has gone.

**Test.** `TestAProxysBare204DoesNotPassForADelete`, and `foreignAnswers` in `TestEveryClientPassesTheSuite`.

**Cost.** One more call for the delete of an index. If somebody declares that name again in between, the delete is reported as in doubt.
