# Store2: A bad inode of an edge's marker stopped every start

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fixes made after release 2.0.

**How it showed.** The edge exited with "bad message", and its writes were never sent. So it did for `edge.json`.

**Cause.** Known2's fix added the marker, and took a failure to remove the old one for fatal. A member does not.

**Fix.** The edge leaves such a marker, takes the folder for a copy, and catches up. If `edge.json` cannot be replaced, each start checks the owner in the store instead.

**Test.** `TestAnEdgeStartsThoughItsMarkerOrItsOwnerFileHasABadInode`.

**Cost.** The file stays until the file system is checked.

**Still open.** An edge's `lock` and manifests, as in [Disk11b](bug-disk11b-bad-inode-of-a-small-file.md).
