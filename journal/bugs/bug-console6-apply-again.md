# Console6: Apply did not search again

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the console.

**How it showed.** Pressing Apply with the same conditions left the old list and count.

**Cause.** The route had not changed.

**Fix.** Apply begins a new search.

**Test.** `TestApplyingTheSameConditionsSearchesAgain`.

**Cost.** None.
