# Read the core line by line, and show each bug with a failing test

2027-01-04. In force.

In this entry, a *receipt* is an idempotency record; a *stage* is an incoming state delta, and to *land* it is to install it.

The core was read once, line by line, before its first tests were written. Each bug below was first shown by a test
that failed, and that test stays. None gave a wrong value or lost an edit: the two slow-model tests passed at their
first run, and again over 200,000 histories of the kernel and 5,000 of real replicas. What broke was liveness, bounds and
one error code. All but the last of the nine were suspected from reading; the tests turned suspicion into fact.

## A writer spun while it waited for room in the log

`TestAWriterSleepsWhileTheStoreIsSlowToMakeRoom` hung: fake time moves only when every goroutine is blocked. `Reserve`
nudged the log's writer, which had nothing to write, announced progress all the same, and so woke `Reserve`. On a real
machine that burns the one core for as long as the flush that it waits for, or the full disk, lasts. It was there because
the writer was the only path to the goroutine that drops segments. `Reserve` now nudges that one itself.

## The trimmer spun on a hot key during a transfer

`TestAHotKeysChainOfChangesIsCut` hung in the same way. Reading a long chain of changes asks for the record to be
rewritten; the rewrite reads it first; and a stage refused every rewrite. Only the trimming queue has to wait for a stage,
so a rewrite that takes nothing off the queue now goes ahead.

## Receipts were not counted against the log limit

`TestTheLogLimitCountsReceipts` took a 16,384-byte log to 18,962. Room was reserved for the edits alone, and the receipt in
the same entry holds up to 16 ancestors for each of them.

## A frame of zeros took 150 times its size to refuse

`TestAFrameOfZerosCostsNoMemoryToRefuse`: 4 MiB of zeros made the parser allocate 636 MB, as four million empty batches
for the replica to reject. A frame may be 32 MiB, and zeros cost nothing on a compressed link. Every other list states its length,
which is checked against the input; this one runs to the end of the frame. Fuzzing would not have found it, since nothing fails.

## A retry at a leaving member was told that its write had not been made

`TestARetryAtALeavingMemberStillGetsItsFirstAnswer`. A 403 means "not made", so a client whose first answer was lost would
write again elsewhere, and make a sibling of its own value. The replica looked for a receipt before refusing, but the node
refused first.

## A full disk stopped answering scans

Adding a scan to `TestAFullDiskRefusesWritesServesReadsAndRecoversByItself` failed both of its cases. To save a system call,
delivery had just been changed to look at the free space only every 64 KiB. So a node that was already saying `disk_full`
took a peer's edit, could not write it, and every scan waited for that write (R5). Delivery now also looks whenever
the last look, by anyone, found the disk full.

## A crash left the spool on the disk

`TestATransferLeavesNothingBehindWhereverThePowerIsCut`. Only the next transfer removed it, so up to 4 GiB could stay
for ever. Each start now removes it.

## An empty disk could never refill once its first peers had left

`TestALostDiskFindsAPeerWhenThoseItWasIssuedWithAreGone`. An empty disk knows only the members in its identity. Later
members did link to it, but a transfer needs a call of its own, and their addresses were in the very records that it lacked.
A link's first frame now carries the caller's address. The callee's certificate is still checked against its ID.

## A flush could take the space that an accepted write needed

The full-disk story passed some thirty times, and then hung once under the race detector. A write had been accepted with room to
spare; before its log entry was written, a flush used up the reserve. The write then waited for space, and so did every scan
and every gossip round. The ballast was meant for exactly this, but went to whichever file met the full disk first, which
is nearly always a table. Tables now stop 2 MiB short of the end of the disk: `TestATableLeavesTheLastOfTheDiskToTheLog`.
The story itself meets this rarely: once in 1,600 runs without the fix.

## Later: a restore took a damaged backup

`FuzzRestore` changes a good backup, and demands a refusal or the same store. Four of its first seeds failed. A restore checked only the records, so damage to
receipts, pending removals or the trimming queue passed, to be found by the running member, which then needs a peer to refill it. A restore
now reads every table. 627,277 inputs then passed, in a minute.

## A read that lost a race with the damage it found

A story about a damaged store failed once, on a busy machine under the race detector: its scan was told that the replica was closed, and not that the member was syncing. The node closes a damaged replica at once, and a call
that came after that was not told why. Both answers are a 503, so no data was at stake. A closed replica now gives its failure too. The story is unchanged. This came after the last outside checks, whose long runs were not repeated.
