# Public4: A maintenance page passed for a revocation

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of proxies and the public interfaces.

**How it showed.** The command line said "revoked", "blocked" and "saved" though the member was down.

**Cause.** As [Client18](bug-client18-a-proxys-200.md). A call with no result did not look at the body at all.

**Fix.** An answer with no session must have a field of its resource, and a revocation's must name the same ID. See [the decision](../whose-answer.md).

**Test.** `TestAProxysPageExitsAsNoAnswerDoes`.

**Cost.** Those small answers are parsed twice.

**Fixed later.** [Public4b](bug-public4b-a-proxys-204.md).
