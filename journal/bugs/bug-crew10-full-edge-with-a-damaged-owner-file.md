# Crew10: A full edge with a damaged edge.json could not start

2027-01-09. Fixed. Found by an independent tester, a model, in the area of edges.

**How it showed.** Each start exited, so its outbox was not sent.

**Cause.** The start had checked the folder's contents, but failed to write the file again.

**Fix.** It goes on without the file, as it does for a bad inode.

**Test.** This bug's scene.

**Cost.** None.
