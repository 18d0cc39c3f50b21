# Promise5: A document is ordered by a value that does not match

2027-01-09. Open. Found by an independent tester of release 2.0, a model, in the area of the promises.

**How it showed.** A note had a text of 255 bytes and "z" in conflict. A query for notes above that text put the document before one whose note was "y".

**Cause.** A document stands at its least entry that might match, and a clipped entry only might.

**Fix.** None yet. Letting the document's present values dismiss such an entry was weighed, and not built: a value whose tail changes between two pages leaves the index as it was, so the document could then be missed, which is worse. A cure must know whether the document has been edited since the first page.

**Test.** This bug's scene in `TestEachOpenBugStillShows`.
