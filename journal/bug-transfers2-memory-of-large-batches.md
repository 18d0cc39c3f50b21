# Transfers2: Peers' large batches took a member past its memory

2027-01-05. Open.

**How it showed.** 16 of 17 members with `--memory 64MiB` each saved two batches of 5 MiB at once. They peaked at 247 to 434 MiB, where the guide says to allow 256.

**Cause.** Each link made two copies of a batch that it sent, and three of one that it received, all links at the same time.

**What was done.** The live lane sends a large batch's values from where the log has them. The decoder makes one copy fewer. A member takes in two frames of over 2 MiB at a time, and the rest wait in their senders' sockets.

In two such runs on three cores, 33 of the 34 peaks were from 149 to 253 MiB, and one was 271. So this is smaller, and still no hard bound: a frame that takes over half a timeout gives up its place, so that no slow peer keeps the others out.

**What is left.** Each link that is part-way through a slow frame holds it, so memory still grows with the links. Keeping the place until the frame is whole would bound that, but two slow peers would then stop every other link that has a large batch, until its sender timed out and began again.
A real bound needs a batch to travel in pieces that wait on the disk, which is a new kind of frame. That has not been built.

**Tests.** `TestManySlowPeersHoldNoMoreMemoryThanAFew` is expected to fail. What was done is shown by `TestFewHugeFramesAreHeldAtOnceAndASlowOneKeepsNoneOut` and `TestAFrameThatBorrowsItsValuesHasTheSameBytesAndNoCopyOfThem`.

**Cost.** A frame of over 2 MiB may wait 2.5 s for each two slow ones that are ahead of it.
