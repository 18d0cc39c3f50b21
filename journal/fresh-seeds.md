# Play new seeds, by the hundred thousand

2027-01-04. In force.

In this entry, a *mood* is a peer's flags; a *stage* is an incoming state delta, and to *land* it is to install it.

These are the long runs of [the simulation](simulate-whole-clusters.md), from the one after its first seven bugs were fixed.

## The long run

After those fixes, with the stricter check, seeds 1 to 20,000 all passed, and so did 4,000 schedules of slow transfers. They ran in four slices, of
two to three minutes each on 20 cores of a busy machine. The slowest took 11 whole rounds to converge. The 20,000 reached:

| path | times | path | times |
| --- | --- | --- | --- |
| replays | 51,764 | reads beside a pending removal | 626,705 |
| state deltas, not full | 8,811 | sessions lost with a disk | 11,651 |
| full resyncs | 23,048 | writes of unknown outcome | 3,236 |
| transfers resumed | 499 | retries given the first answer | 151,037 |
| stages that outlived a restart | 719 | refusals by a full disk | 38,692 |
| edits spooled during a transfer | 5,840 | restarts after a disk error | 2,323 |
| schedules with an expiry | 2,666 | members admitted | 5,326 |
| members drained and removed | 1,350 | members removed by force | 1,671 |

## The long run again, after the speed work

At `7c2eb50`, seeds 1 to 20,160 were played once more, with 4,080 schedules of slow transfers. All passed but seed 19632, where the check
was wrong: a leaving member wrote its own last roster record while it answered a retry with the first answer, and the check took that dot for a
second version. It now reads the edit from the log, and excuses it only if it is a roster record. A second reader found an order of dots
that this let through, and an older excuse for any refusal at a leaving member; both are closed. The seed failed 300 times of 300 before, and none after.
Six slices of 84 seeds had run an older build by accident, and were played again at `59916f1` with the slice that failed.

## The long run on our own store

Two of 20,000 schedules, seeds 3262 and 12014, never ended at `378540c`. The disk filled just as a backup took its snapshot, and the snapshot
waited for space, whatever its deadline, like every write to the store. It also kept flushes from finishing meanwhile. Waiting is right for
an edit that has been accepted, and a snapshot now fails instead (`TestASnapshotDoesNotWaitForSpace`).

Seeds 1 to 20,000 then passed at `579a63c` and at `316ed61`. Of 20,090 new ones at `9c6c4f3`, seed 29062 failed: in a cluster of two, the member that was
sending a state delta was removed. A stage is kept for as long as no other peer answers, so this one was kept for ever, and trimming waited for it.
It is now thrown away (`TestARemovedMemberLosesItsTransferToo`). Playing only the same 20,000 seeds would never have found it.
At `a8c272a`, seeds 1 to 40,180 passed, with 8,036 schedules of slow transfers. The slowest took 14 rounds to converge.

## Ten in 226,800

At `1f8ca60` we played 189,000 new seeds and 37,800 schedules of slow transfers, on machines that were standing idle. Ten failed, about one in 23,000, so our
earlier runs of 40,000 had been too short. The outside check and all 43 mutations had just passed on the same commit.

Four of them showed a replaced value again, which led to [a sync before staging](sync-before-staging.md).

**The test blamed a member for edits that a rolled-back disk never had** (165497, 293651). Two saves at one instant share a name, and after the first rollback
the record of what that save had kept was the live one, and went on growing. It is now copied.

**Tombstones were counted for ever** (219587, and perhaps 250257, which we could not repeat). A landing queues its tombstones before the records go in. The disk failed between
the two, and the only other holder of those edits was wiped, so no watermark could cover the entries. A start now drops those that its clock does not cover (`be3a367`).

Two seeds still failed, and were [mended later](#the-last-three). Each cost time and gave no wrong answer, and both fail at `7343b53` too.

- **266274: trimming takes 66 rounds, where the test allows 40.** A sender was blocked writing to an asker that had lost power behind a cut, and its lease held the watermark until
  the write timed out. Real TCP would reset that connection once the path was mended, and the simulated network does not; with that added, it took 18 rounds. That would make the test easier, so the network was left as it is.
- **167454, in some runs: a member is expired again just after its resync,** and so refuses the test's last read. One that hears a majority again charges up to 7 s to every member, even one that it has just
  heard from, and this schedule's retention is 6 s.

At `be3a367` we played 223,200 of the same schedules again. Nine of the ten passed. That says little for 167454, 250257 and three of the four with a replaced value, which seldom or never failed when repeated. 266274 failed as before, and so did one more, **137422, in half of its runs**: "it has lost" a value.
A trace shows that the value was never written. The member was being removed, and its own note that it had drained took the dot that the oracle was expecting for a client's write.
So we thought that the test was wrong there.

## The last three

Each was traced again at `13ccf64`, where they failed 100, 3 and 49 runs of 100. With the changes below they failed none of 300, 600 and 300.

**266274, the blocked sender** (`d16115d`). A real network loses resets too, so the product had to change. A member's mood says that it is paused for as long as it has a stage.
A sender now hangs up once the asker's link has said otherwise for five rounds, and keeps the snapshot as after any cut. We first meant to hang up when the asker's
report counted as many edits as the snapshot. That is also true of an asker that wrote much while it was away, and on a slow link its transfer could have been cut again and again.
A sender with no link to its asker still waits for the write to time out. `TestASenderLetsGoOfAnAskerThatRebootedBehindACut`

**167454, the second expiry** (`765575b`). Member b had been cut off too. It heard of d's resync, and a second later held 6.5 s against d, nearly all of it from before. Our guess at the fix,
to charge no time from before a member was last *heard*, was wrong: one that talks and never advances would never expire. No time is charged from before it was last *forgiven*.
`TestAMemberIsNotChargedForTimeBeforeItWasHeardToBeLevel`

**137422, where the test was wrong** (`431711d`). At 8.054 s the oracle expected a client's write under dot 3. At 8.589 s the member logged `drained/3` under it. At 9.125 s the client was
refused, and in the same instant, but first, a read was judged. Such a batch is now withdrawn before a read is judged, and only if the log shows a roster record at its dot.
Were the write made after all, its answer and any read that showed it would both fail. `TestARosterRecordIsNotTakenForAWriteInFlight`

Two more were found by reading.

- **A clean stop could throw away a stage** (`ee666fb`). A node interrupts its replica before its gossip, and in between a transfer took the error for a failure. It now pauses, and an interrupted
  stage takes no more parts, so that no chunk is saved after one that was lost. `TestAStageThatIsInterruptedInASyncSaysSoAndResumes`, and a case of `TestAnInterruptedStateDeltaResumesWhereItStopped`
- **A failed landing left its tombstones queued until a start that found no stage** (`f7ed607`). It now takes them back itself. Every start still looks, stage or no stage, since a crash or a backup can fall
  between the queue and the records. `TestALandingThatFailsTakesBackItsTombstones`, `TestAResumedStageHasTombstonesQueuedOnlyIfItLands`

At `f7ed607`, seeds 400,001 to 404,000 passed, with 800 schedules of slow transfers. That is too few to meet a failure as rare as these.

## Two in 399,360

At `641c985`, 199,680 schedules from seed 300000 had one failure, 427229. It was the error in the test that `431711d` mends, and passes since.

At `0cddbbf`, 199,680 from seed 100000 had one, 248194, which came with that day's rule that a removed member refuses calls. Its link to a member that had not heard stayed up, and it had the most to give, so that
member asked it first, was refused, and began again. It never asked the neighbour that would have told it of the removal. **Any neighbour whose link works while calls to it fail could have done the same.**
One whose replay has failed is now asked last for four rounds. The seed failed 83 times in 100 before, and none after. `TestANeighbourThatRefusesEveryCallIsAskedLast`

At `9b468cb`, all of 240,000 passed: 200,000 random ones from seed 100000, and 40,000 of slow transfers. Those include 137422, 167454, 248194 and 266274.

## A judge that asks too much of a scan

2027-01-06. `TestSchedulesOfDictionaries` fails now and then at seed 9100301: "a has lost …, which it had acknowledged or shown". **The judge is wrong, and has not been changed.**
A play with extra notes showed that the lost dot is the declaration of a dictionary, made at 29.441 s on a disk with no room for it, and never synced. A scan at 31.843 s was the first to credit it.
The judge credits a scan with the member's whole clock. But while the log waits for room, a scan waits only for the edits of keys in its range, and a declaration is in no client's range. So no client had seen it.
A judge as strict would credit a scan with the edits of the keys in its range, as it does a read of one key.
