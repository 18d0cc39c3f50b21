# Make an edge's outbox a step function, and give the tablet its recorded steps

2027-01-10. In force.

## The problem

Edges and tablets had about a third of the last round's bugs. One type, `Edge`, had 116 methods that shared every field, and the rules of its outbox lay among reads and commits of the tree.
Seven places closed a stream, by changing one map. Each change of state had to remember to store its own part. A rule could be tested only in a whole simulated cluster, where a seed does not replay exactly.
The tablet had the same rules again, and repeated the edge's bugs.

## The design

| package | lines | owns |
| --- | --- | --- |
| `edge` | 1,033 | wiring, writes, the status |
| `edge/view` | 1,967 | pulls, comparisons and reads |
| `edge/link` | 599 | calls to parents, and their policy |
| `edge/local` | 2,179 | the tables, the state, and transactions |
| `edge/view/overlay` | 373 | what one key shows, with no I/O |
| `edge/outbox` | 1,595 | streams, pushes, spares and doubt, with no I/O, clock or chance |

`Outbox.Step` takes an event and returns the next outbox with its effects. `local.Tx` puts those in the same batch as the rest of the change, so no caller stores a stream itself.
`Pusher.Step` decides what is pushed when. `internal/rules_test.go` has the layers, and keeps I/O out of the last two packages.

| | before | after |
| --- | --- | --- |
| methods declared on `Edge` | 116 | 23 |
| methods on the largest type | 116 | 48, on `local.Store` |
| references from one file to another | 349 | 222 |
| those that run backwards | 88 | 25, all within a package |
| lines, without tests | 6,266 | 7,746 |

The lines include about 150 of new features. The plan was for 5,800, but that counted on dropping rules, which we have left for later. The rest is events, imports, comments on what is now exported, and shorter lines.

Its cost is unchanged, as far as a busy machine can show. This is processor time on one core in the simulation, for 10,000 small writes with no link, over three runs of each in turn.

| for each | before, µs | after, µs | allocations before | after |
| --- | --- | --- | --- | --- |
| write | 216, 214, 284 | 219, 297, 276 | 285 | 279 |
| read | 15, 18, 20 | 17, 20, 20 | 26 | 25 |
| write that is sent and settles, with three members' work | 215, 286, 314 | 240, 271, 305 | 372 | 373 |

The stories in `internal/sim/edges` and the edge's 26 scenes passed unchanged. What is stored is the same, but for the order of three names in one JSON object.

## Options

- **Three packages, as planned.** The view and the writes both commit, and a commit may first have to rebuild the overlays. Storage would then have had to call up into the view. So the disk has a package of its own, with the overlay's rules below it.
- **Operations in events.** An outbox can be larger than memory. So the rules that look inside operations are given a source that can only read, and the tests give them one in memory.
- **Move the status's type below both `node` and `edge`.** It names the types of replication, indexes and the scrub, so the edge would still have imported those. The API maps one status to the other instead.

One rule needed care. Closing a stream needs no disk, and used to hold even if the commit beside it failed for want of room. A state that is a value would have lost that, so a transaction publishes its closings at once.

## The tablet

`outboxtest.Play` plays a seeded history against a model of the members: writes, pushes that fail or wait, doubt, restarts, moves and restores. It checks the promises, and records each step.
A test gives those steps to the tablet's own code in Chromium, on IndexedDB, and compares its streams and each push's bytes as Go parses them. At first all of 40 histories differed, most within 40 steps.

| the tablet | now |
| --- | --- |
| sent a whole push again, up to 256 KiB, each time that its home waited | sends one operation |
| could send again what its home had just said it made | goes on from that |
| after some refusals, did not look for the operation at fault | does after any 4xx |
| kept a push that had hung since before an outage for 45 seconds, and with it its home's only turn | gives it up when a parent answers |
| sent no more than two operations when one was set aside, and paused after each | goes on at once |
| after a restore, still took operations for stable that the members had lost. Once made again they became spares at once, which a full device may drop | forgets that at each install |

Its choice of pushes is now the same step function, in `deliveries.ts`. Then 100 of 100 histories agreed. CI plays 6, and `-histories` asks for more.

These differences stay. A tablet has one push at a time for each home. It does not name the spares that an operation follows. It asks again before it sets aside a spare that has come back. It closes a stream that is refused.
The histories have no forks, give-ups, vouchers or lost prefixes. Tables cover the edge's rules for most of those, and the stories the rest.

## What else it found

A start that failed to read its state went on to renew its marker, which would have stored an empty state over the real one. We saw that by reading, and it no longer does.
With the tablet's quicker retries, a second `unblock()` could come before the first one's receipt, and did nothing. It now returns only once the view has that.

**A remade write showed at only some members.** Two tablet tests failed in most runs, and rightly. A write is made and deleted, its receipt is given up, and the user has it remade.
The first making's ban then took the remaking wherever no compaction had yet trimmed that ban. Trimming is safe only while the receipt does the ban's work. Release 3.0 has the same rules. The new purge pass, which compacts a small store soon after a delete, probably exposed them.
A give-up now lifts the bans of the streams whose receipts it takes, before any member is refilled from it, and a salvage does not bring them back. That costs a walk of the store, and room for the records that have such a ban, which are laid over it whole.
The first version rewrote their partitions, and on a full disk went on without, which left the fault there. Entering the write as a first making instead would ban its stream's earlier remakings of the same key, so that was no cure.
