# Client16: One full document stopped every export

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** A document that a member had let grow to its limit could not be exported to a file.

**Cause.** The member counts paths and values, but a line is one patch, whose JSON has punctuation too.

**Fix.** Export gives such a document two lines, which import merges.

**Test.** `TestAFullDocumentRoundTrips`.

**Cost.** None.
