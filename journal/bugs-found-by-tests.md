# Bugs found by the unit tests and the stories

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

## Where the tests were wrong

**A replay reads more than the gap.** The first cost test allowed 100 log edits read for a gap of 100, and a restarted peer
read 16,100: a replay starts at the beginning of a segment, and that history was all in one. We thought of searching backwards
within the segment. It reads the gap twice, and gains only when the gap is small and yet not in memory, where the default
keeps more than a segment. So the code stayed. The test now uses a log with smaller segments, and allows the gap and one
segment, which is what [the promises](../docs/promises.md) say. Its limits on bytes sent and records read did not change.

**A full disk does not recover in no time.** The story freed the space, waited for convergence and wrote. When the members were
level already, no time passed, and a blocked flush, which looks for room every 100 ms, still held the disk full. The story now
demands recovery within one round, where it had allowed anything up to twenty.

**A disk can fill between a look and a write.** The same story wrote for as long as status did not say `disk_full`, and took any
refusal meanwhile as a failure, which it met in 24 of 600 runs. It now writes the same batches until one fails, and demands
that this first failure is `disk_full`.

## What repair and metadata cost

Counted on fake time, so the same on any machine to within a few bytes. Values are 200 random bytes.

| | bytes received | read by the sender |
| --- | --- | --- |
| replay of 100 edits, 1,000 records | 27,645 | 1,100 log edits |
| replay of 100 edits, 16,000 records | 27,657 | 100 log edits |
| replay of 1,000 edits, 1,000 records | 214,523 | 2,000 log edits |
| state delta of 500 changes, 1,000 records | 115,647 | 1,000 records |
| state delta of 500 changes, 8,000 records | 115,679 | 8,000 records |
| state delta of 3,000 edits to 1,500 records | 326,681, as 1,500 records | |

- A record's metadata is 29 bytes after 6 members have edited it in turn, and 29 after 600.
- An idle member of four sends 144 bytes a round, and 144 after 100 restarts that each made an edit.
- In steady push among 24 members, 0 of 55,200 deliveries were duplicates. The busiest sent 1.37 times the mean. In the
  routes alone, at 1,000 members and for 100 origins, the busiest sends each edit 1.58 times.
- Deleting 4,900 of 5,000 records took a disk from 1,155,784 bytes to 28,127.
- With every overlay link among 20 members cut, they converged in 4.2 to 7.0 rounds. Able to form only a line, they took 21.8 and
  22.8 before the search for peers was changed, and 11.2 after.

## Found by testing what the documents promise to operators

None of these touched a value.

- **systemd would not have restarted a crashed member.** The unit leaves the service stopped on exit code 2, meant for a bad
  setting, and Go also exits with 2 on a panic or when out of memory. The unit now sets `GOTRACEBACK=crash`, so a crash ends
  by SIGABRT. Another code for bad settings would have changed what scripts rely on. The test runs the unit's command line and
  environment, but not systemd, so its sandbox is untested.
- **The peer protocol changed form several times under one name.** Old and new members connected, and then failed with
  nothing above `debug` in the log. It is now `depot/2`, and the caller raises `protocol_mismatch`. The one who is called does not:
  the version is compared before any certificate, so a stranger could fill its log. Speaking both versions would spare an upgrade
  its partition, but would keep the old encodings for ever, and a partition is what this system is built for.
- **The step of a removal that cannot be undone was not logged.** Only its end was, so a member could be left `leaving`,
  refusing its crews' writes, with no record of who had asked.
- **The test of huge frames could not fail.** It wrapped them in a zstd stream, as links once did, so all were refused as noise.
  With the limit on frames taken out it still passed. Its replacement (`ee93cf8`) then fails, at 3,100 MiB resident.
- An interrupted `depot restore` exited with 1, and an interrupted prompt of `depot resolve` with 4, in place of 130.
- **The runbook sent operators to look for words that `depot status` never printed,** such as `member_removed` before a disk may go. Only `--json` had the conditions' codes. Now each line ends with its code.
- **A 5xx gave the client the disk's own error,** with its paths. It now gives a fixed sentence. A failed read raises no condition, so the API logs the error, once in ten minutes at most.

## A read that lost a race with the damage it found

A story about a damaged store failed once, on a busy machine under the race detector: its scan was told that the replica was closed, and not that the member was syncing. The node closes a damaged replica at once, and a call
that came after that was not told why. Both answers are a 503, so no data was at stake. A closed replica now gives its failure too. The story is unchanged. This came after the last outside checks, whose long runs were not repeated.

## A story whose premise sometimes failed

`TestAMemberThatOnlyReadsOfItsRemovalDoesNotSayThatItsDiskMayGo` failed once on two cores, and then in 23 runs of 400, and 17 of 400 at `6a2452c`. It healed every link at once and expected the leaver's write to be stranded.
But a member that had not heard of the removal sometimes took the write first, so there was rightly nothing to report. Our first mend loosened one demand; a second reader refused it, as most failures were at another.
As that reader proposed, the story now lets the news spread before the leaver is reconnected, and both demands are unchanged. It passed 600 runs of 600.
That changes the order of its faults, so it no longer meets the case in which the unaware member takes the write.
