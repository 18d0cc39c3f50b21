# Transfers13: A member waited for a slow frame that its other neighbours had

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** `TestABacklogLeavesADepotOnAVerySlowLine` took from 255 to 457 of its 532 rounds, in steps of one copy of the write.

**Cause.** A replay of few edits was never reviewed, and its source was not left while a frame was arriving. So one member went on waiting for the slow depot, minutes after all its other neighbours had the write.

**Fix.** After ten rounds of one frame, the replay is asked of another peer, if one has all of it and that one's messages are not late. In 104 runs the story took from 243 to 308 rounds.

**Test.** `TestAReplayWhoseFrameIsSlowIsAskedOfOneOtherPeer`.

**Cost.** That frame may come twice. It is done once in a run of repairs, so no more often.
