# Console14: The tour waited for ever after Back

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the console.

**How it showed.** After the tour, Back led to step 3 again, which ended with a change that "has yet to arrive".

**Cause.** Each depot's page remembers its own place in the tour. The first depot's assumed that the link was still cut.

**Fix.** A page that opens at such a step, with the link up, begins the tour again.

**Test.** `TestTheTourBeginsAgainAtAPageThatItHasLeftBehind`, which was not run on the old code.

**Cost.** None.
