# Console11: Loading the latest mishandled three kinds of edit

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the console.

**How it showed.** A Remove of a field that had become an object was dropped in silence. Cleared text replaced both values of a new conflict. An object that had been saved was called a duplicate.

**Cause.** The draft was compared only with the value at its own path.

**Fix.** It is compared leaf by leaf, and each edit that cannot go along is named.

**Test.** `TestLoadingTheLatestNamesEachEditThatCannotGoAlong`.

**Cost.** None.
