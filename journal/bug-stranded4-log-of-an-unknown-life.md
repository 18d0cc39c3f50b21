# Stranded4: edits stay in a damaged log that cannot show which life it is of

2027-01-05. Open.

**How it shows.** A machine was resumed from a snapshot, and other members have renamed one of its lives. Its disk then takes no writes, and its log has lost the fork's witness and the last batch that the peers hold of that life, and the batch after each.
The edits that follow stay on the disk. The member says `salvage_waits`, and counts them as unsent. They leave once the disk is repaired, copied or has room.

**Cause.** A copy must carry the name that the peers know its branch by ([Stranded5](bug-stranded5-copies-under-the-old-name.md)), and a shadow has only those two digests to tell by.

**What was tried.** Copies under the old name showed values twice. The peer could be asked about each batch, as in a meeting, but only about those that it covers, and here it covers none that is left.

**Test.** `TestWritesLeaveAShadowThoughItsLogCannotShowWhichLifeItIsOf`, which is expected to fail.
