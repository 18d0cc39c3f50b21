# Rebuild a damaged range from copies and the log

2027-01-08. In force.

**The problem.** In release 1.1 (`884e4637`) a hole [stayed in the tree](range-repair.md), and a repair reasoned about what was left in it. That took layers, backdating, surveys, timelines, awaited blocks,
pieced copies and holes that travelled in state deltas. Each fix brought the next bug: 23 were named for holes, and five were still open.

**The decision.** Nothing that is left in a hole is ever shown or reasoned about. A range is made again from whole *copies*, each at some clock, and from the log. It is installed only if those make up the member's clock.
The member's own old tables are just one more copy, if the disk reads them again. Holes do not travel. Rules R13 and R14 of [the protocol](../docs/protocol.md#damage-to-the-store) have the detail.

| lines, without tests | 1.1 | now |
| --- | --- | --- |
| `storage/lsm` | 3,831 | 3,729 |
| `replication/ranges` | 853 | 129 |
| `repair` | none | 800 |

The tree is hardly smaller: asides, cuts and drafts took the place of layers, surveys and rereading. But it no longer knows what a repair may conclude. The replica has lost nine files about repair, and has one of about 110 lines.

## The choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How does a range leave the tree? | A mask while the hole lasts, and then a *cut*, which hides the range in all tables up to some number. | Splitting every table around the hole. By arithmetic, 40 holes under 100 tables make 4,100 parts, and writes stall at 224. That is how Holes22 came about. |
| Where are the old tables kept? | In the tree's own folder, named by the hole in the manifest. | Hard links in a folder for each hole. That needs a second manifest, which a crash can part from the first. |
| As of which clock? | The aside follows the tree: a flush or a state delta with no entry in the range leaves it current, and the first 16 flushes that have some are added. | The moment of the damage. A member that is alone, and writes other keys past its log's limit, could then never use a sector that recovers. |
| What does the member ask for? | Every range in one call, with the first edit of each origin that is still lacking. | A copy from each peer in every search. A member that is stuck would fetch the whole hole from 18 neighbours every four rounds. |
| How does it learn what the log lacks? | It tries the rebuild, whose first step is a seek. A failure names the missing edits. | A pass over the log, which may be gigabytes, before the first call. |
| How is a wide record copied? | One stream from one view of the store, spooled to a table and joined a page at a time. | A call for each piece, as in 1.1. Each piece is then at another clock. |
| Does the peer sync its log first? | No. The asker uses a copy only once it has those edits itself. | 1.1 did, and a slow disk then [stopped repairs](bugs/bug-transfers9-slow-repairs.md). |

The small tables that are kept twice, and the trimming queue, are mended in place as before. They are set whole, so what is left of them is of use, and a mend must work with no room on the disk.

## What failed

- **A full disk never healed.** The first repairer waited for room, and the log, which is not trimmed while there is a hole, kept that room. A repair now takes 32 KiB copies out of the reserve, and on a full disk the log gives up own edits that another disk holds.
- **Every small table became a hole,** when base compactions began to pass single entries to the records' merge operator. Only the records are passed now.
- **Any state delta at first ended the aside's following,** and we counted on fetching the sender's copy meanwhile. In 2 runs of 20 the story's sender was wiped first. Now only a delta that may have changed the range does.
- We meant to drop the lock that makes new damage wait for a compaction's install. A mend of a small table would then have spun for as long as that install lacked room, so the lock stays.

## What it costs

A member with a hole sends no state delta, so edits that have left its log, and that nobody else has, wait for salvage. 1.1 sent them with the hole, and then waited for the operator at every member.
Of 1,680 random schedules of rotting disks, 14 ended with no good copy. In each the schedule confirmed that from the clocks and the log, and salvage then kept or listed every value that some member could read.

A state delta that names a key in a hole, or is a full resync, leaves nothing there. If the sender's disk is then lost before it has given a copy, and no other member has its edits, the range stays refused even if the sector recovers.
1.1 kept a list of up to 16 MiB for that. The member now asks for the copy while the delta is still arriving, and the rest is a stated limit.

## On real processes

Three members on loopback shared four cores, with a million records of 160 bytes. Two took about 5,600 edits a second between them, and the third was damaged. These are from one run, on a busy machine.

| damage | fetched | time |
| --- | --- | --- |
| 479 blocks in ten tables, found by a scrub | 2.1 MB | 1.0 s, with the scrub of 163 MiB |
| eight tables deleted, 32 MiB in all, and a SIGKILL part way through the repair | 35 MB | about 2 s, with two starts |

The member that repaired the second peaked at 52 MB of memory, and `depot verify` then found it equal to a peer.

## The old tests

| old tests | successor, or why there is none |
| --- | --- |
| stories of damage, sectors, hubs, slow lines, the rate, the feed, conflicts, removals and retries | the same stories; those named for backdating are renamed |
| a hole that is taken from a sender, or has spread (five stories) | the same scenes, in which the other member must now stay sound |
| a sector that recovers after a rename (two stories) | `TestASectorThatRecoversBesideAForkEndsItsHole` |
| repairs that are backdated, pooled or pieced together; removals under a hole; retiring origins; another branch | `TestARepairBringsBackNothingThatWasReplaced`, `TestARepairKeepsAllThatTheClockCoversAndNoMore` |
| the random histories of pieced copies | `TestARepairedDepotShowsWhatItWouldHaveWithoutTheDamage`, which passed 1,500 histories with 4,305 repairs |
| state deltas that are finished later | `TestASectorThatRecoversAfterAStateDeltaEndsItsHole`. The sender now stays in reach, but for one story in which it is wiped as soon as its edits have come |
| a wide record in pieces; large cuts; many pending removals | `TestARepairJoinsWideRecordsAPieceAtATime`, `TestManyCutsAndBansMakeNoLargePartOfAStateDeltaOrARepair` |
| the tree's blocks and tables that keep their place | `storage/lsm/aside_test.go`, where a block now comes back after a compaction too |
| surveys, notes, layers, lists of what was sent, copied edits, renamed branches in a hole, a tombstone that a hole uncovers | none: they tested the inside of what is gone, and no remnant is shown |
| going back to release 1.0 (three tests) | none: no older release opens this format |
| scenes that ended in an accepted loss | salvage's tests |

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

Every block of a table has a checksum, which also covers its file and its place there. A block that fails it, or that the disk cannot read, leaves a **hole**:
the range of keys that the block spanned. A table that is missing, or cannot be opened, leaves a hole over its whole range. Requests that come to a hole answer 503 `damaged`, and all else goes on.

The range leaves the store. Later edits to its keys are delivered as usual, but only the log keeps them. The tables that the range had are **set aside** until the hole ends, in case the disk reads them again.

**A read error says nothing of the bytes.** A read that fails is taken for a bad sector only if it fails six times, and after each the disk, past its cache, reads some other byte 32 times without fail; for a table, a byte of some table. If no table can be read but the manifest can, it writes one to read; if that write fails, the manifest must do.
Otherwise that one request gets 503 `disk_failed`, and nothing is given up: a flush, a compaction, a scrub and the log's trimming try again later, and a start fails and sets nothing aside. A replica that cannot go on
without the read is opened again each round until that works, read-only if the disk has turned so.

- **R13. A hole ends when copies and the log make up the member's clock.** A *copy* is every record of a range, with the clock and the watermark of the member that read it. Any peer gives one of whatever it can read, and so do the tables that were set aside, here or at a peer.
  An edit is needed in no copy if it came in a run of flushes that had no entry in the range.
  The member joins the copies whose clocks it covers, as a state delta would, and replays its log over them. If the result has exactly the edits that its clock covers, it takes the range's place in one durable step, with the copies' watermarks.
  A repair never raises the clock, and refuses a copy whose heads show other edits under the same dots.
- **R14. A hole spreads only as the last way, and the log keeps what others lack.** A member with a hole takes state deltas, but sends none while it may yet repair it. It does not advance its watermark or trim its log, and does not count as a copy of the edits that it may have lost.
  **Every member's log keeps its unsent edits, past `--log-limit` and though the disk fills,** so a replay carries them whatever happens to the store.

One call asks for every damaged range, and names the edits that the log and the copies so far lack. A peer that has none of them sends nothing. A copy is streamed, and ends at the next key after two rounds' worth of `--repair-rate`, or after ten rounds on a slow line.
A member asks its neighbours in turn, and one other member every four rounds. It tries the tables that were set aside every round. Delivery stops only while the last few edits are replayed and the result is installed.

**No good copy.** After ten rounds without progress, in which every neighbour has answered, the member says `no_good_copy`. Copies that are ahead of its clock put that off to sixteen. Either the same keys are damaged on every disk in reach, or the member has had edits that are neither in its log nor on any disk that can read the range.
Its keys stay refused there, and it goes on asking. Unless a good copy turns up, the way out is [salvage](../docs/protocol.md#salvage).

**Its sound edits leave meanwhile.** A member takes a state delta with holes once every neighbour that has the edits has said `no_good_copy` for six rounds. A clock has no gaps, so the sender's holes become the asker's too.
The asker sets its own records of those keys aside first, so no copy is spoilt. If a hole has reserved keys, the offer carries the roster and the dictionaries.

**The other tables** have no copy at a peer. Idempotency records, incarnations and the roster's values are stored twice, in different files, and each copy is repaired from the other.
If both copies of an incarnation are lost, its sessions get `session_lost`. If those of an idempotency record are, [unknown keys are refused](../docs/protocol.md#a-damaged-log). If both copies of the roster's values are lost while its records are damaged, they are written again from memory.
After a start there is no such memory, so **until the records are repaired the member does not know its roster.** Every token gets 503 `damaged`. It sends no state delta, vouches for no edit in its reports, and declines a caller that says it was removed.
If `roster.json` is lost too, it links only with a peer that has its watermark and every edit that its log lacks, and so would know of its own removal, and it serves ranges only to those. What it finds in its log and in `roster.json` tells it whom to call and whom to refuse, and it asks its callers for the repair too. With `--accept-stale-data` it goes by that, for links, state deltas, the status, a removal, and the list of damaged ranges. A revocation or a forced removal is written though its key is damaged.
The revocations and forced removals in that file also outlive a store that is set aside, and are written again.
Lost retirements are [fetched from a peer](../docs/protocol.md#trimming). The trimming queue is made again by a pass over the records. The manifest is stored twice as well. If both are lost, the store's
folder is set aside for the operator, and the member is refilled.

**The scrubber** reads every table and the log, a day after its last pass ended, and goes on where it was after a restart. It uses only spare time, and at least 1 MiB a second.
A backup checks each block as it copies it, and fails if there is a hole.
