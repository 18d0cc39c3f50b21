# Clients17: Import stopped on a valid file, and did not save the lines before a bad patch

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on real processes. A file whose lines for one document were far apart ended with 428. And a patch with a repeated name failed its whole batch, of up to 999 good lines. Both exited with 1.

**Cause.** Two chunks each found the document absent, and wrote it with no context. Only the member checked a patch in full.

**Fix.** A batch that is refused for want of a context is looked up and planned again. The first fix only sent it again with contexts, and a tester of that found that it added the file's count to a crew's increments. A patch is checked as its line is read.

**A second fault.** Another tester found that a crew's edit between the lookup and the write was not spared if the line had a context, as for a document that exists. Release 1.0 does the same.
Every patch of an import is now conditional on a read that showed what its plan assumed, and so is the first value of a key under `--skip-existing`. If the read shows something else, that line alone is planned again.
To plan the whole batch again was rejected unbuilt: it takes a call for each document's counters, so at a busy depot the next edit would come first.
A document that changes between read and write twenty times running is named, and the import goes on.

**What no condition can do.** A crew's write at a depot whose edits have yet to come is concurrent with the import's, and merges as such.
And `--skip-existing` does not stop half way: once a key has one of the file's values, a crew's edit during the same run may get the rest beside it. A tag without a context replaces what it matched, so a put has no condition that says "only these values, and replace none".

**Tests.** `TestADocumentIsImportedThoughItIsMadeAfterItWasLookedUp`, `TestABadLineIsNamed`, `TestACounterIsSparedThoughItIsMadeAfterItsDocumentWasLookedUp`, `TestAValueIsSkippedThoughItIsMadeAfterItsKeyWasLookedUp`, `TestADocumentThatNeverStopsChangingIsNamedAndHoldsUpNoOther`.

**Cost.** Each line of a document is parsed once more, and a document that exists is read once more for each line that it lacks.
