# Disks4: a sector that recovers too late is not taken back

2027-01-05. Open.

**How it shows.** One sector stays unreadable while the rest of the disk works, and later recovers. Its hole does not end by itself if the sector held the end of a table, if the table has been compacted since,
or if the log has been replayed into the hole, which a member does after 60 rounds in which no peer has a good copy. A peer repairs it as usual. Where no peer can, the loss must be accepted, though the file that is kept has every byte.

**Cause.** A table's place among the others says which of its changes are the later. Once it has left the tree, or its keys have been rewritten, that place is gone.

**What was tried.** [S1](bug-s1-read-error-that-passes.md) covers a disk that fails all its reads, and a block whose table is still in its place. Adding a kept table's entries to the remnants of an accepted loss was considered, and not built:
without their place they would undo later deletes. What is left to try is to keep an unopened table in its place in the manifest, and to spare its partition as for any other hole.

**Test.** `TestATableWhoseEndCouldNotBeReadAtOneStartComesBackAtTheNext`, which is expected to fail.
