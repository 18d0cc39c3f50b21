# Stress2: Restarts took a member's log past its limit

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of stress.

**How it showed.** With a member away, 120 restarts took `log/` to 241 MiB under a limit of 64.

**Cause.** That of [Stress3](bug-stress3-edge-keeps-room-for-each-start.md).

**Fix.** The same. It now takes 3 MiB.

**Test.** `TestOnlyTheLastSegmentsHoldUnusedBlocks`.

**Cost.** `log_bytes` still leaves out the room ahead of the two newest files, and the rounding of each file to a block.
