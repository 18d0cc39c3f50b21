# Edge9: A member that caught up never collapsed a document

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** A member replayed 200 patches of 400 kB after a cut. It showed the document as `partial` for good, with the same clock as the others.

**Cause.** As for [Core2](bug-core2-dead-parts.md). Also, a collapse of a wide record was thrown away if an edit had overtaken it, and none began once the record passed 32 MiB.

**Fix.** A collapse loads one patch at a time. If an edit overtakes it, its values go into the present record. See [dead parts](../dead-parts.md).

**Test.** `TestARecordThatIsTooLargeForOneMergeIsCollapsed`, and `TestACollapseThatAnEditOvertakesIsKeptWithThatEdit`.

**Cost.** An overtaken collapse reads the record's heads, and up to 16 MiB of new versions, with the write lock.
