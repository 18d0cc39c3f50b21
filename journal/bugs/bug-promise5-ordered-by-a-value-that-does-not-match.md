# Promise5: A document is ordered by a value that does not match

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the promises.

**How it showed.** A note had a text of 255 bytes and "z" in conflict. A query for notes above that text put the document before one whose note was "y".

**Cause.** A document stands at its least entry that might match, and a clipped entry only might.

**Fix.** The document's present values choose between its entries, once, at whichever of the two the walk meets first. The cursor carries a hash of that choice until the walk meets the other. So an edit between two pages can neither hide the document nor give it twice.

**Not chosen.** Letting the present values dismiss an entry, with no memory, misses a document whose value's tail changes between two pages. Refusing a document that has been edited since the first page fails in reverse, since an entry names only the terms below it.

**Test.** `TestADocumentStandsOnceAtItsLeastValueThatMatches`, and this bug's scene.

**Cost.** Such a document is read twice, and takes 8 bytes of the cursor in between. A query that must remember over 4,096 of them at once gets 400.
