# View10b: The list of conflicts misses one that a partial read leaves out

2027-01-09. Fixed. Found by the model that fixed [View10](bug-view10-query-of-a-partial-document.md), as a case that its fix leaves.

**How it showed.** In a test. Concurrent patches took a document past 32 MiB. A field had two values, of which a read had room for one. The list of conflicts left the document out (D10).

**Cause.** The list goes by the patches that one merge has room for. To list every partial document would list some that have no conflict.

**Fix.** A partial document is surveyed: all its patches are read again, one at a time, and each path keeps only what decides its values. Long values are kept as hashes. If the paths themselves do not fit, they are taken a range of hashes at a time. Edges do the same. `depot conflicts` names such a document, and `depot resolve` no longer says that it has no conflict.

**Test.** `TestTheListOfConflictsHasOneThatAPartialReadLeavesOut`, and `TestAPartialDocumentHasTheConflictsAndCountsOfTheWholeOne` on drawn documents.

**Cost.** Two more passes over such a record whenever it is checked or listed, and at an edge whenever it is read. Its item still shows only the part that fits.
