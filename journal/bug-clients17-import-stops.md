# Clients17: Import stopped on a valid file, and did not save the lines before a bad patch

2027-01-06. Open, and narrowed.

**How it showed.** Found by an independent tester of the clients, on real processes. A file whose lines for one document were far apart ended with 428. And a patch with a repeated name failed its whole batch, of up to 999 good lines. Both exited with 1.

**Cause.** Two chunks each found the document absent, and wrote it with no context. Only the member checked a patch in full.

**Fix.** A batch that is refused for want of a context is looked up and planned again. The first fix only sent it again with contexts, and a tester of that found that it added the file's count to a crew's increments. A patch is checked as its line is read.

**What is left.** A second tester found that a crew's edit between the lookup and the write is not spared if the line has a context, as for a document that exists. Release 1.0 does the same. `TestACounterIsSparedThoughItIsMadeAfterItsDocumentWasLookedUp` is expected to fail.
The two are concurrent writes, and merge as such. A batch has no precondition, and one would not help with the same edit at another depot, which no import can see.

**Tests.** `TestADocumentIsImportedThoughItIsMadeAfterItWasLookedUp`, `TestABadLineIsNamed`.

**Cost.** Each line of a document is parsed once more.
