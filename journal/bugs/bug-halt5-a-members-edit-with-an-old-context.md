# Halt5: An edge's write leaves a value that only the context of a member's lost edit had seen

2027-01-09. Open. Found by a model that ran `TestEdgesThatShareALostHomeShowJustWhatTheirWritesHaveNotReplaced` on fresh seeds.

**How it showed.** A cut-off parent took a put whose context had seen a value that had already gone there. Its edge replaced that put, and the parent lost its disk. The first value was back beside the edge's (B5).
Five of the seeds 1000 to 1059 fail, and 1010 does at times. Seed 1035 was traced to this, and the others were not traced.

**Cause.** An edge learns a member's ancestors from the versions that it sees an edit take, and that put took none. [Oath3](bug-oath3-a-delete-hides-the-ancestors.md) has the same root.

**What failed.** The change that was tried for Oath3 left at least four of the five failing.

**Not chosen.** A member's version could list all that has gone from an unsettled record. Every edit of a busy key would then carry up to 770 bytes.

**To avoid it.** After a member has lost its disk, check the keys that its edges wrote while it was cut off.

**Test.** `TestAnEdgesWriteReplacesWhatTheContextOfAMembersLostEditHadSeen` is expected to fail.
