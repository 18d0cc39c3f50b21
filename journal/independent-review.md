# Have the code reviewed by someone who wrote none of it

2027-01-04. In force.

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
  follow from having no quorum, and are now among [the things not promised](../docs/guarantees.md#what-is-not-promised).
- Siblings are bounded in number and not in bytes. A token that may write can make one record of a gigabyte, which every
  member must then hold in memory to read, or to send in a transfer. This was seen by reading, and not tried.
- Of seven partitions that outgrew the logs, one took 73 rounds of 100 ms to heal, and two cost a member a resync though
  they were meant to be shorter than the retention. A benchmark was using the same disk, with a load average of 230 to 540. On a
  memory file system, and still under load, the slowest of the seven took 13 rounds and neither resync happened. We put it
  down to slow syncs, and did not prove that. The bound allows nothing for them.
- The benchmarks, and the command line apart from `serve`, were not read.
