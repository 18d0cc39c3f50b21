# Transfers2: Peers' large batches took a member past its memory

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** 16 of 17 members with `--memory 64MiB` each saved two batches of 5 MiB at once. They peaked at 247 to 434 MiB, where the guide says to allow 256.

**Cause.** Each link made two copies of a batch that it sent, and three of one that it received, all links at the same time.

**Fix.** The live lane sends a large batch's values from where the log has them, and the decoder makes one copy fewer. A member holds two frames of over 2 MiB at a time.
At first a frame gave up its place after half a timeout, so that no slow peer kept the others out. But then each slow link held its own: 16 took 92 MiB.

Now such a frame goes to a file with no name, and takes its place only once it is whole. It keeps that until it has been delivered. No frame has changed. What is read back is checked against a checksum.
If the disk is full or takes no writes, the frame comes into memory as before; but such a member is pushed no edits.
In two runs of the first case on three cores, the 34 peaks were from 144 to 228 MiB.

**Tests.** `TestManySlowPeersHoldNoMoreMemoryThanAFew`, `TestWholeHugeFramesWaitOnTheDiskWhileOthersAreSlowToBeDealtWith`, `TestAHugeFrameIsWholeOrFailsWhateverTheDiskDoes`,
`TestFewHugeFramesAreHeldAtOnceAndASlowOneKeepsNoneOut` and `TestAFrameThatBorrowsItsValuesHasTheSameBytesAndNoCopyOfThem`.

**Cost.** A frame of over 2 MiB is written to the disk, with no sync, and read back.
