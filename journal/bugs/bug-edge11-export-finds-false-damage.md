# Edge11: The export of a running edge found damage that was not there

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** At `--memory 1MiB`, about one export in thirty left writes out.

**Cause.** A compaction removed a table between the reading of the manifest and its opening.

**Fix.** The export mends such a hole from the log, in memory, and opens the folder again if it cannot. All of 501 were then whole.

**Test.** `TestAnExportIsWholeThoughFilesAreReplacedUnderIt`.

**Cost.** The export reads the outbox twice.
