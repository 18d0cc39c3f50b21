# Client4: A reverse scan left out every document, and exited with 0

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** Its member had been down for the page of documents only.

**Cause.** The error came with an empty key, which in reverse sorts last, so the limit was reached first.

**Fix.** The error is yielded at once.

**Test.** `TestAListFailsIfItsDocumentsCannotBeRead`.

**Cost.** None.
