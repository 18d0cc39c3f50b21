# Known4: An edge's write waited for its dead home

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** With its first parent killed, an edge moved to the second. Its earlier writes, and all later ones of their keys, reached nobody (B2).

**Cause.** Only a stream's home could make its operations.

**Fix.** [Any parent stands in](../any-parent-remakes.md) after a minute.

**Test.** `TestWritesLeaveThroughAnotherParentWhileTheirHomeIsDown`, and the rest of `standin_test.go`.

**Cost.** A key whose remaking is replaced keeps a ban for good.
