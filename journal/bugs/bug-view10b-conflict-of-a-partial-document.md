# View10b: The list of conflicts misses one that a partial read leaves out

2027-01-09. Open. Found by the model that fixed [View10](bug-view10-query-of-a-partial-document.md), as a case that its fix leaves.

**How it showed.** In a test. Concurrent patches took a document past 32 MiB. A field had two values, of which a read had room for one. The list of conflicts left the document out (D10).

**Cause.** The list goes by the patches that one merge has room for. To list every partial document would list some that have no conflict.

**To avoid it.** When a read says `partial`, remove or overwrite the large fields that it shows, until a read is whole.

**Test.** `TestTheListOfConflictsHasOneThatAPartialReadLeavesOut` is expected to fail.
