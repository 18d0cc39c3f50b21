# Lead7: An edge that restarted often kept its retries in doubt for ever

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of leads.

**How it showed.** After 22 minutes, in runs of 330 s, a new key still got `outcome_unknown`.

**Cause.** Each start counted the era from zero.

**Fix.** The era's age is stored, at steps that double up to 8 s.

**Test.** `TestRetriesLeaveDoubtThoughAnEdgeNeverRunsForAnEra`.

**Cost.** A small write every 8 s, and up to that much is uncounted at each restart.
