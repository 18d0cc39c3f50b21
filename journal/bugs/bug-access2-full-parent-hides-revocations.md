# Access2: An edge of a full parent accepted a revoked token

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of access.

**How it showed.** The parent refused the token, but its edge let it read and write (D49).

**Cause.** A hello had only the roster's revocations. A full member keeps those that it hears in its node state.

**Fix.** The hello has both. An edge with a stalled parent also asks its others for their declarations. And an edge holds to what it has heard even if its own disk cannot store that.

**Test.** `TestARevocationReachesAnEdgeInEveryState`.
