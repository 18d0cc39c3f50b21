# Kiosk12: A tablet's reading was thinned for better ones that a restore had set aside

2027-01-10. Fixed. Found by an independent tester, a model. It is a twin of [Lead1](bug-lead1-thinned-for-values-set-aside.md).

**How it showed.** Two batches gave the readings 400 and 300, and two saves 200 and 100. The tablet dropped a prefix of the batches, and every member was restored. The batches were set aside, and 100 showed (G17, D63).

**Cause.** The last save thinned 200 for the two better values. Such thins were dropped only after `setAside()`.

**Fix.** They are also dropped from saves that were written before the last install, which is when a lost save is set aside.

**Test.** `TestATabletThinsNoReadingForBetterOnesThatItHasEmptied`.

**Cost.** In a stream that has had a save set aside, a backlog's readings stay until a later save thins them.
