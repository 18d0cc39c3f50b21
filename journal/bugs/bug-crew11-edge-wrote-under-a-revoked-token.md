# Crew11: An edge made a waiting write after its token's revocation

2027-01-09. Fixed. Found by an independent tester, a model, in the area of edges.

**How it showed.** A keyed write came just after a start, and waited for the parent's greeting. That brought the token's revocation, and the write still got 200 (D49).

**Cause.** The token was checked only before the wait.

**Fix.** It is checked again after that, with its roles.

**Test.** This bug's scene.

**Cost.** A second check for a keyed or conditional write at an edge.
