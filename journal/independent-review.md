# The independent review

A reader who had written none of the code read the core, the API, the console's handling of tokens and values, and each
change made for speed. Then they drove real processes from a Python script that knew only the public interface: through
proxies that close or swallow connections, with rounds of 100 ms, a log of 16 KiB, a retention of 2 s, and wiped and copied folders.

**No lost write or wrong answer was found.** The changes for speed keep R5: an own edit is acknowledged and sent only
after its sync, a read waits for any relayed edit that it could show, and the log is synced before any table is made.
The defects were in staying available and in shutting people out. Each has a test in `internal/node/node_test.go`
that failed before its fix.

## Defects

**A session from a disk replaced long ago stopped a cut-off depot.** A member takes a session that is ahead of its disk as
proof of a rollback, and stops answering until it has asked a peer. It knew better only until its next restart. So one
tablet that had lain in a drawer since before a disk was replaced could close the depot for the length of an outage. A member
that catches up now notes its earlier runs on the disk. A run that left no edit anywhere is unknown to it, and can still
have this effect, once. `TestASessionLostLongAgoDoesNotStopACutOffDepot`

**A removed member kept its transfers.** Removal closed links and replays, and refused new calls. A transfer already open
went on, in either direction: 753 more records in the test. A thief could also have held one open before its snapshot was
taken, to stall trimming or to ask for a fresh copy later. Removal now closes every connection, in one place.
`TestARemovedMemberLosesItsTransferToo`

**A token that had filled the disk could not be revoked,** which is just what the security guide says to do: a revocation is a
write. The roster's records may now use the disk's reserve. Other full members take no edits, so each must be told.
`TestATokenThatFilledTheDiskCanBeRevoked`

**A call that a proxy swallowed broke the bound on convergence.** The lab's black holes, like the simulation's, deliver what
they held once they open. A proxy or a tunnel may take a call and drop its bytes for good. The caller waited 3 s for the
handshake, which at 100 ms is 30 rounds. Of nine such partitions among five members, four took over 20 rounds to heal, and
the slowest 28. The wait is now five rounds, and 1 s at least; the same nine then took 15 at most. The machine was busy both times. The default round is not
affected. We did not shorten the 3 s that an established connection may be silent, since a slow disk would then break links.
`TestACallThatAProxySwallowsIsMadeAgainWellWithinTheBound`

**A link with a stretched linger spun when it closed,** until its next ping. Its author fixed that at the same time.
`TestALinkWithALongLingerEndsWhenItsConnectionDoes`

## Tests that were changed after they failed

| test | was it wrong? | is the replacement as strict as it can be? |
| --- | --- | --- |
| the check's ancestors (df3b9ce) | Yes. It wanted a write to hide its whole past at a replica that lacks the edits in between, which no bounded context can do. The protocol's text was narrowed too, and the promises now list this limit | Nearly. It took a write to follow its parent only if the context came from the same member. **Tightened:** also if that member accepted the parent |
| the check's `syncing` (b717b1d) | Yes. Promise 5 refuses an expired member until it has resynced | No. One expiry excused every 503 until the next survey. **Tightened:** the excuse ends once the member is ready after its last resync |
| the check's empty disks (cb6ae75), and its smaller log (8466de7) | They were too lax, and had not failed | Both are stricter than before |
| the tour's list of conflicts | Yes. The demo's crews edit on both sides of the cut, so the list cannot be known. It still demands that the resolved key has gone and the other sample stays | No, it ignored the rest. **Tightened:** every key listed must have siblings. The test also went from 300 records to 10,000; that hides nothing, for it passed 3 runs of 3 with 300 |
| the full disk's first refusal (f2da6e1) | Yes. Nothing promises that status says `disk_full` before a write meets it | Yes, and stricter: the first failure must be `disk_full`, and status must then agree |
| the full disk's recovery | Yes. It allowed no time at all for a retry that comes every 100 ms | Yes: one round |
| a replay's cost | Yes, by the design, in which a replay seeks to a segment | Yes. But it is a weaker claim than "reads only the gap", and the promises say so |
| convergence in the schedules (b90bc8f) | Yes. Equal clocks do not spare an expired member its resync | Yes, and stricter: the same 20 rounds must now also end every expiry |
| two stories' gaps (6b7b11e, 1bdd9cf) | They could pass without the path that they are named for | Stricter: each now proves that it took that path |
| the long outage's size (7bc3364) | It did not fail. It went from 3,000 records to 2,000, to run faster | The demands are the same, and the gap still outgrows every log |

The first versions of the tour's list, the recovery and the replay's cost were never committed, so those verdicts rest on
their authors' accounts and on the code. With the two tighter rules, seeds 1, 2 and 3 of the outside check passed at their
first run: 40 s each on 8 members, and 131,733 operations in all.

## Left as it is

- A refilled disk is only as fresh as the first ready peer that it meets, and if every disk is old nobody answers. Both
  follow from having no quorum, and are now among [the things not promised](../docs/promises.md#what-is-not-promised).
- Siblings are bounded in number and not in bytes. A token that may write can make one record of a gigabyte, which every
  member must then hold in memory to read, or to send in a transfer. This was seen by reading, and not tried.
- Of seven partitions that outgrew the logs, one took 73 rounds of 100 ms to heal, and two cost a member a resync though
  they were meant to be shorter than the retention. A benchmark was using the same disk, with a load average of 230 to 540. On a
  memory file system, and still under load, the slowest of the seven took 13 rounds and neither resync happened. We put it
  down to slow syncs, and did not prove that. The bound allows nothing for them.
- The benchmarks, and the command line apart from `serve`, were not read.

# A second reader

A second reader, who had also written none of it, read all that changed from `eff62ef` to `579a63c`: the tree that replaced
Pebble, the HTTP loop, backlogs and second sources. They read the API, the console and the peer port again.
**No lost write, wrong value or way past a token was found.** Each defect has a test that failed before its fix.

## Defects

**Two backlogs held each other to 2,000 edits a second after all writes had stopped.** A backlog is paced while others write, and
each looked like writing to whoever pulled the other. Twelve simulated members, two of them back with 50,000 edits each, took 25
rounds, and more edits would have taken longer. That broke promise 4. Only edits of the last 24 rounds now count (515bdad).
`TestTwoBacklogsDoNotSlowEachOtherOnceWritesHaveStopped` failed three runs of four before: it depends on who asks first.

**Ancestors were dropped by a watermark that was only in memory.** A compaction could outlive that watermark in a crash, or get into a
snapshot without it, against R10. A replica that is behind could then show an overwritten value for longer. Flushes and compactions now
go by the watermark that is durable with them (a067ace). `TestNoAncestorIsDroppedByAWatermarkThatACrashWouldLose`

**A body that was read after a long call had no deadline,** so a refused digest could keep its connection for good (16fd598).
`TestABodyThatIsReadAfterALongCallMustStillCome`

**A manifest with partitions out of order was accepted,** and a read then disagreed with a scan. Only a file made by hand, with a
good checksum, can be like that (5677361). `FuzzManifest`

## Promises that nothing held

| promise | now |
| --- | --- |
| a watch can be resumed. The check left out one that never came back | it fails the run (a1640a1). Load, faults, seeds and limits are as they were |
| the bound, with more than one backlog | the story above |
| a start shows no flush that a power cut could take back. No test of the store failed without that sync | `TestAStartMakesTheManifestThatItFindsDurable` |
| every decoder is fuzzed | `FuzzManifest`, `FuzzSummary`, and `FuzzWhereRequestsEnd`, which compares our loop with net/http's |
| a busy peer ends a replay after 100,000 edits; after a state delta, the author is asked first | **still no test.** Both only choose where a gap comes from |
| a backup's archive is checked | **not fuzzed.** The standard library parses it, and the store's files in it are fuzzed |

The other new promises have named tests, and the outside check sees none of them: the limit on siblings' bytes, another cluster's backup,
an old store's format, beats under a clock that is set back, second sources. Its stores are also too small to split a partition.

## Tests that were changed

| test | is it as strict? |
| --- | --- |
| the simulated disk fails writes of the manifest too | Stricter |
| `TestAPowerCutWhileTheStoreChangesManifestDamagesNothing` names our files | Yes. It fails without the sync before the manifest |
| `TestAStartThatFailsLeavesNoCompactionRunning`, likewise | Yes. It fails if the store is not closed, or does not wait for its workers |
| the mutation "R10 trimming" | No: it had stopped covering records that are rewritten whole. **Added:** "R10 tidying", and "R10 folding" for the new path |
| the traps "ingest lost" and "deleting merger" went; "empty record" and "manifest first" came | Yes. The first two were Pebble's. These and the other rewritten patches were run, and caught |
| `trim_test.go` no longer counts empty records | Yes, with `TestACompactionDropsEmptyRecordsAndForgottenReceipts`, since a walk cannot see them now |
| `TestClientsThatDoNotReadCannotShutOutSmallCalls` gives the node more memory | Yes. The record and the API's budget are the same |
| the store's tests, `TestLimit`, and the callers of `Restore` and `Offer` | Yes. They follow the code's shape; the test of formats gained a case |
| the kernel may import `strconv`; the test disk locks around a link; the patch "R9 own pending removals" builds again | Yes. The first does no I/O, the second hides no fault, and the third is caught |
| the benchmarks' timing of a delete allows 100 ms between clocks (45fc11f) | Slightly looser: a change in the 100 ms before a delete can be taken for it, if its ancestors had gone already. The check does not use this |
| `TestSteadyEditsCostBoundedSpaceAndWrites` (745701b) | **No, a trade:** space may be 1.85 times the values, from 1.7, and writes 2.4, from 2.8. It records a tuning, and is no fault test |

## What was run

Nothing here failed, and nothing was run again to make it pass.

- The outside check, a minute each: seed 9101 on `d5138e8`; on `a067ace`, 9102 with 12 members, 9103 on 10 Mbit/s, and 9104 with the race detector;
  on `8dbccbf`, 9105 and 9106 with 10 and 12 members; on `579a63c`, 9107 with 10. That is 430,798 operations, and at most 3 rounds to agree.
- 1,500 schedules from seed 910000 on `6b74335`, 1,000 from 920000 on `8dbccbf`, and 500 from 930000 on `579a63c`.
- 1,500 lives of a tree with readers and compactions beside it, each ended by a power cut or an I/O error at a random call, under the
  race detector. None lost a flush, read wrongly or left a file open. This was just before `5677361`.
- Three real members at `--memory 32MiB` on `6b74335`, twice: 3.7 million edits and 113 SIGKILLs in all. Every member ended with exactly
  what had been acknowledged. A bit flipped in a table was refused, and the store refilled.

## Left as it is

- Every table is kept open, and again by each snapshot being sent. Those members peaked at 5,489 descriptors with 250 MB of records.
  Running out would stop the store as a failed disk does, so [the guide](../docs/deploy.md) now gives a limit.
- A stranger can keep a connection busy for 15 s at a time, by promising `/healthz` a body or by not reading. Enough of them fill the
  API's connections at little cost. This was seen by reading, and not tried.
- A table's checksums do not say which table it is, so a sound one under another's name would be believed. No fault that we model does that.
- Real power cuts, and a real full disk, were not tried.

# A third reader

A third reader, who had also written none of it, read the product code and the changed tests from `579a63c` to `1f8ca60`: the request
parser, the log's rests, stamped tables, state deltas in columns, the pacing of repair and compaction, shedding, and bridges.
**No lost write, wrong value or way past a token was found.** Each defect has a test that failed before its fix.

## Defects

**A watch of busy keys could show nothing for as long as the load lasted.** It read its keys one at a time, and each that had been edited
again waited for a sync of its own. The API gives a call one second, and a call that ran out began again from its first key. So 100 such keys and
syncs of 20 ms were enough. The keys now share one sync (8253282). The defect is older than this range. `TestAWatchGetsThroughKeysThatNeverStopChanging`

**Going back to an older binary threw the store away.** The runbook says that a member refuses a format that it does not know. But the store's
format is read only after its tables are opened, so `579a63c` took a stamped table for damage, and emptied the store to refill it. Upgraded
neighbours could not have sent it the state delta. The manifest now has a new format too, which that binary refuses (725a38c); we ran it both
ways. `TestAnOlderBinaryRefusesTheManifest`

**A chain of new bridges put its far end out of reach for ten rounds.** Each counted five hops more while on trial (de5b8b6), and routes end at 32.
Twenty members in a line took 18 to 23 rounds to agree, where `858a020` took 10 to 15. The story allowed 200, and so passed. A route by such a bridge now counts
at least six hops, which does not add up: 11 to 14 rounds (1f8ca60). `TestMembersThatCanOnlyFormALineStillConverge` now allows five rounds once the line has formed.

## Tests that were changed

| test | is it as strict? |
| --- | --- |
| `FuzzClock` (91f604e) | No: it was deleted, with the test beside it. **Restored** (f897eae) |
| `TestTheSecondOfTwoLongReplaysMovesToAnotherPeer` (d355f34), whose rate, waits and bound were adjusted before it first passed | It is sound: it passed 30 runs of 30, and failed 10 of 10 if no replay is ever ended, and again if every one is. Its end was lax: 60 rounds where it needs 3 or 4, and only clocks compared. **Tightened** to the usual 20, and every record (858a020). Its first versions were never committed |
| `FuzzDelta` became `FuzzColumns` | Yes. It cuts each column short at every byte, and compares what is decoded |
| the shaper's test of running out of descriptors | Yes. A call now waits where it was refused, and the report still counts it |
| `FuzzSummary` writes the old footer | Nearly. The summary's decoder is the same, and `TestDamageToAnyByteIsNoticed` covers the new footer |
| the tests of the abridger, parking and the favoured replay | Stricter |
| three mutations, and the callers of `Parser`, `Style`, `Columns`, `OfMember`, `Vouch` and `Lengthen` | Yes. They follow the code's shape |

The outside check's code did not change.

## What was run

Nothing here failed, and nothing was run again to make it pass.

- The outside check for a minute, with seed 9201, on `7bf2569` with the fixes above: 64,413 operations. On `858a020`, 600 schedules from seed 940000.
- On `1f8ca60`, the check with seed 9202 and 14 members: 41,342 operations, and at most 3 rounds to agree. And 300 schedules from seed 950000.
- 25 s each of `FuzzParserAgainstNetHTTP`, `FuzzWhereRequestsEnd`, `FuzzColumns`, `FuzzStagedPart` and `FuzzStoredChanges`, on `f897eae`.
- Two real members, one of `579a63c` and one upgraded from it in place. Edits passed both ways.

## Left as it is

- Old and new binaries cannot exchange state deltas, as the runbook says. So once a member's neighbours are all upgraded, it usually cannot go back.
  No test runs two versions together.
- A scrape may wait a quarter of a round to share a sync, and only four run at once. So four strangers who scrape without pause can keep
  Prometheus out. This was seen by reading, and not tried.
- The outside check does not see the watch's delay, strangers giving way, repair giving way, shedding, bridges closing, going round a stalled link, another cluster's folder, or old stores.
  Each has a test of its own. Nothing tests the meter of idle cores.

# A fourth reader

A fourth reader, who had also written none of it, read the product code from `1f8ca60` to `4050e27`, and then the core, the API and the
peer port whole. **One way to lose acknowledged writes was found.** It is older than this range, as are the other defects. Each has a test that failed before its fix.

## Defects

**Two drained removals in a row could lose what the first had handed over.** A leaving member named only its own edits. If it had taken an earlier
leaver's, it might hold the only copy, and those travel by repair while its own are pushed. All 400 records of the test were lost, with no `--force` and no lost disk.
It now names the edits that it holds of every leaver (2885b1a). The schedules hold a leaver only to its own writes. `TestTwoRemovalsInARowLoseNothingThatTheFirstHandedOver`

**A removed member that was left running could refill an empty disk,** which calls all the members that it was issued with. That disk was then ready, with
the records of the day of the removal. A member that knows of its removal now makes and takes no calls (fe9c1fd). `TestAnEmptyDiskIsNotRefilledByARemovedMemberThatWasLeftRunning`

**A removed member could keep any number of calls open.** It was refused only after its first request, which pings put off for ever and which could
be 32 MiB. So a thief could still use up a member's memory (6da105c). `TestARemovedMemberCannotKeepACallOpenByNeverSayingWhatItWants`

**A watch could miss a whole state delta with no `reset`.** If the disk failed between the landing and its mark in the log, the stage was thrown away, and
the next start knew of neither (559af10). Only power cuts had been tried there. `TestAWatchHearsOfALandingThatADiskErrorCutShort`

**A revoked token could finish a write that it had begun,** and a body may take half an hour (8d3bcb5). `TestAWriteIsRefusedIfItsTokenWasRevokedWhileItsBodyCame`

## Tests that were changed

| test | was it wrong? | is the replacement as strict? |
| --- | --- | --- |
| the oracle's writes in flight (431711d) | Yes. It blamed a read for losing a write that was never made, whose dot a roster record had taken | Yes. We made a leaving member take writes after draining, make them and refuse them, and hide a value. Both versions caught all three |
| hostile frames (ee93cf8) | Yes. It passed with the limit on frames removed | Stricter. It fails without that limit, without either half of it, and, by a timeout, without zstd's cap. It sends no S2, and neither it nor the unit tests noticed when S2's length went unchecked. **Added:** `TestAFrameUnpacksToNoMoreThanItClaims` |

With the fixes, 1,500 schedules from seed 960000 passed at their first run. The outside check was not run.

## Left as it is

All of these were seen by reading, and not tried. The first four are now in the promises or the security guide.

- A process resumed from a snapshot of its memory uses dots twice.
- An empty or restored disk believes a removed member that lies, or that never heard of its removal.
- A member with a full disk sends no state delta.
- An old disk whose roster has one member answers at once.
- Salvage makes an edit again, and all after it, if only what it replaces is missing. The documents speak only of edits after an unreadable one.
- If the disk fills in the instant before a landing writes its last table, reads wait until there is room.

One more has since been closed. A stale member compared a peer's clock with one that might not be synced yet, so a power cut could have left it ready and a little short. It now waits for
that clock to be durable too. **This has no test:** about 850 timings of a simulated member with a slow disk never met the gap.

# A fifth reader

A fifth reader, who had also written none of it, read the product commits from `d40eea9` to `6897139`, and what the fourth had not: the client,
the command line, `bulk`, `compare`, `table`, `identity`, `signal`, `codec`, and the console's scripts but for its chart.
**One way to bring deleted records back was found.** The speed work had no defect that we could find; all four below are older.

## Defects

Each has a test that failed before its fix.

**`--accept-stale-data` on a damaged store brought deleted records back, everywhere.** The member took itself for caught up, and salvaged its log into
an empty store. Edits that no longer fitted were made again under new dots, though they had long since spread, and been deleted. The runbook advises that
flag when no peer can be reached. Now such a member answers at once, but makes nothing again, and does not drain, until it has caught up (9418e0e).
The cost is that those edits are not shown meanwhile. `TestStaleDataAcceptedOnADamagedStoreResurrectsNothing`

**The limit on siblings could refuse a salvaged edit,** which stranded it and every edit after it (5131ae0). `TestASalvagedEditIsNotHeldToTheSiblingLimit`

**An empty `--context` passed for none.** So the manual's own script, if its read failed, replaced the record with nothing (417dd2a). `records.txtar`

**`depot token revoke hollin/admin/token` said "revoked",** and so did an id that was cut short. Neither revoked anything (93d9643). `tokens.txtar`

With the fixes, 600 schedules from seed 970000 passed at their first run. So did `together.txtar`, which is new: a restore, a join, a renewal, a revocation
and both kinds of removal, across a partition. The outside check was not run.

## Left as it is

These two were shown in the simulation, and are now in the promises and the security guide.

- A leaver that has drained, loses its disk, and is refilled by a peer that has not heard, takes writes again. Its removal then strands them, with no `--force`.
- An identity that was never declared is let in, and cannot be removed until it is declared.

These were seen by reading, and not tried.

- A removed member that is left running serves reads to tokens that were revoked afterwards.
- `import --skip-existing` takes a key's first value for a stranger's if its second is a thousand lines further on. An export never has that.
- A clock is published an instant before its edit can be read, so `verify` could in principle say *diverged* of healthy members, once.
- A member that lies can grow a link's table of origins without bound.

# A sixth reader

A sixth read the last thirteen product changes, up to `f567190`. **There, `--accept-stale-data` on a damaged store could still bring deleted records back,** in two ways, each shown five times of five in the simulation:
if the cluster had one founder, since the emptied store then takes its member for the whole cluster; and if the only peer in reach is another empty disk that was told to answer.
`TestAnEmptyDiskWaitsForASenderOfItsOwn` failed ten times of ten with either half of `6c910e4` undone. But it drops the case of the test it replaced in which only one sender is ever in reach; tried apart, that took at most 25 rounds of the 68 allowed.
Seen by reading, and not tried: a call may hang for five rounds and a failed replay is remembered for four, so two neighbours whose calls hang could take turns at being asked first.

## What was done about salvage

The fifth reader's fix asked whether the member had caught up with one ready peer. That is the wrong question, since any member may hold the original. A new story showed a deleted
edit made again with no flag at all: a damaged log, a peer that had been cut off, and the delete at a third member. Mending each case apart would have taken a flag for each.

One rule has taken their place. **An edit is made again only when every member has reported twice in this run and claims none of this member's edits that it lacks.** Expired and removed
members are not waited for. The count of members is kept apart from the store, which forgets all but the founders when it is emptied. Edits that fit as they are never wait.
The cost is that the others stay hidden for as long as any depot is away, up to the retention; `salvage_waits` says so. A salvage that fails now also holds up a drain.

The outside checker found, too, that `--accept-stale-data` was ignored by the start that itself found the damage. The case of one sender has its test again, `TestTwoEmptyDisksAreRefilledFromOneSender`.

# A seventh reader

A seventh read `2d5a6ee`, and showed five times of five that **a deleted record could still come back**: the original never spread, but its client deleted it at another member with the context it held.
Such an edit is now made again as a tombstone (`TestSalvageKeepsTheRemovalOfAnEditThatNeverSpread`). By reading, a removal that arrives after the copy is made still misses it; the promises now say so.
Two old reports of an absent member, at two peers, did not pass for fresh ones in the one story tried, and the salvage stories show no race under `-race`.

# A reading of announcements, copies and slack

Another reader took `f84e91c` to `5101027`. Five new stories failed there, and pass now.

| what happened | now |
| --- | --- |
| A removed member that still owed edits went on calling, as a ready peer. **An empty disk was made ready by it, and showed a deleted record** | it is ready only for its own clients (`3bfbfb3`) |
| **A delete that had seen a copy left the original for good,** if it was made at a member that held only the original | a copy's context names the original (`b922887`) |
| With a name given again, `remove --force` hit the new member: on a second try at a reopened removal, or when the old one's key was stolen | `NAME@ID` (`7acc01b`) |
| Each edit of a twin that was left running cost an announcement, and so a record and a clock entry for good. An announcement is itself such an edit | one in a run (`ff71104`) |
| An emptied member that had been told of its removal still reopened it | it announces nothing (`ff71104`) |

Two more were shown and not mended; the promises now say them. A copied disk whose only peer is full stays `syncing`, where at `6de30d3` it was ready.
And one salvage of 20,000 edits to 5,000 keys left 3,170 pending removals at a peer, which nothing clears, and which each round's sweep reads.

By reading only: a copy of a copy is not swept when the first original turns up, unless the copy between them does too.
A removal reopened by an expired member, after trimming, lost nothing. The stories of removal and salvage show no race under `-race`.
