# Lead26: A revocation waited for an edge's comparison

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of access.

**How it showed.** On a slow line, a linked edge accepted a token 25 seconds after its revocation (D49).

**Cause.** Revocations came only in the pull, behind its records.

**Fix.** The edge asks for them in a call of their own, every five seconds unless its pull is level and quiet. Declarations replace only those that the request named, so a late answer gives no role back.

**Test.** `TestARevocationReachesAnEdgeInEveryState`.

**Cost.** One small call every five seconds from a busy edge.

**What failed.** More hellos in the comparison would still queue in the sockets' buffers, and would not help an edge that is catching up from the log.
