# Clerk4: A sync after concurrent changes prolonged a withdrawn key

2027-01-09. Fixed. A lead of a tester's, a model, reproduced by the model that fixed it.

**How it showed.** In a test. One version of an issuer had given a withdrawn key a minute, and a later, concurrent one still had it with no end. Its tokens ended after the minute, until a sync gave the key a fresh hour.

**Cause.** `Settle` showed the latest version's `exp`, and `depot issuer sync` goes on from what it is shown.

**Fix.** It shows the earliest `exp` of any version, which is the one in force.

**Test.** `TestConcurrentVersionsAcceptNoMoreThanEachDid` now syncs each pair of versions too.

**Cost.** None.
