# Store1: A bad inode of the log's newest window file stopped every start

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fixes made after release 2.0.

**How it showed.** A member or an edge exited with "open the log: bad message", though `log/own` was whole. Release 2.0 does too.

**Cause.** A start opens that file to make its end durable. Disk10's fix missed that, since its test's bad inode could still be opened for writing.

**Fix.** A file that cannot be read is not opened again. The repair writes its own edits to a new file.

**Test.** `TestABadInodeInEitherStreamCostsNothing`, whose bad inode now fails that call too.

**Cost.** The file stays until the file system is checked.
