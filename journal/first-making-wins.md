# Let the first making of an edge's write win

2027-01-08. In force.

A home can lose an edge's write with its disk, and make it again under a new dot. The first making lives on in backups and in clients' contexts, and members removed versions only by dot.
So a removal of one making missed the other ([Remade1](bugs/bug-remade1-second-making-outlives-a-delete.md)). There are three cases: the first turns up after the second was replaced, a removal of the first turns up, or a context saw only the first.

## Options

Only the first and the last were built. The others lost by argument.

| option | why it lost |
| --- | --- |
| The second making bans the dots that its edge saw (a92da681) | It cures only the first case, and only if the edge heard. It also rewrote each operation in the outbox once more |
| Keep every removed label for good | A deleted record would never be trimmed |
| Every removal of an unstable labelled version bans its label, and the last making wins | While any member is away, that is nearly every edit of an edge's record. Each would carry a ban for each field, be opaque to indexes, and be sent again by every comparison. "Last" also needs a clock: two lost makings that ban each other lose the write |
| Drop a making on arrival if the receipt covers it | It needs a read in delivery, state deltas, repair and recovery, and replicas that get the two in different orders keep different ones |
| **The first making wins** | |

## The decision

[The package](../internal/edge/README.md) has the rules. What makes them cheap:

- A first making's ban is worked out from its batch, so it costs two bytes between members. It takes about 25 bytes in the record and in contexts until it is stable. A write at a member that has the making adds no ban, since the record has it already.
- Edges get that ban only for a stream that has a remaking.
- Only remakings leave anything for good, and a restart of the home causes none.
- An edit with no label has the same encoding as before.

A stream is bound to one disk of its home, so its first makings are a prefix, and one entry for each stream names them all.

## A remaking that comes after the ban has gone

The first's ban is trimmed once it is stable. A remaking can come later than that if it was lost too, and its own backup is restored. Two remakings of one write likewise know nothing of each other.
At first only the home's notes ended those, with an ordinary edit, so a deleted value showed until that home answered.

| option | why it lost |
| --- | --- |
| The remaking makes the first's ban permanent | It may be lost before any other disk hears of it, and its edge may be away. The cluster is then just as it would be with no remaking |
| A remaking waits until such a mark is stable | An edge's writes would wait for every absent member |
| Every read looks up the receipt of each remaking | It puts a test of every version on the path of every read |
| **Each replica empties a needless remaking for itself** | |

Only the last was built. The permanent marks were there already: a receipt for each stream, and a note for each remaking. Both objections to dropping on arrival fell away.
The rule depends only on records that the clock fixes, so every order keeps the same making. And delivery reads only for an edit that writes a note, while a state delta, a repair and a start share one walk of the notes.
A replica whose receipt is damaged at that moment cannot tell. It refuses to read the key, and empties the remaking when that has been repaired.

The context of a partial read left out the bans of first makings, which could not spare the siblings that it left out. It now has those makings and the labels to spare.
Its write bans the other labels for good, but only at a replica that lacks the makings, so resolving a wide conflict in place leaves nothing.

## A salvage's copies

With those cures in, the recorder (seed 260263979, `cut,loss,edgecut`) found the same fault in a member's value. An edge had replaced it, and a salvage wrote it again under a new dot before the edge's write was made.
The salvage revokes members' contexts, but an edge's write has been acknowledged. So a copy now has a label too, which follows from the lost dot, and the edge's write bans that.

## Checks

The random histories of `sim/edges` now carry contexts between members though disks are lost, and wipe a disk just after its backup. 200 seeds with lost disks passed.

| the recorder's faults, for 40 s | seeds | verdict |
| --- | --- | --- |
| strand, cut, edgecut | 848900437, 849920214 | pass |
| the same | 507529677 | fail: a feed listed the dropping of a remaking as a delete. It passed once that was fixed |
| the same, and wipe, restore, edgemove | 119948737, 861124877 | pass |
| cut, loss, edgecut | 134057023, 208438798, 275256677, 459231658 | pass. In the first, the operator emptied four outboxes that were in doubt |
| the same | 728378045 | fail: a batch showed in part during a salvage |
| the same | 260263979 | fail: that, and the two below |

No value that was written at an edge came back. These failures had [other causes](salvage-in-batches.md):

- A salvage enters one key at a time, so a reader can see part of a lost batch while it runs.
- Its first edit of a key makes all the cuts, so a watch can lose a value just before it gets that one's successor.
- The judge took a `$max` for lost, though the salvage had listed it. It seems not to read a `$max` in a list.

That run also showed a salvage's copy at an edge whose replacing write was still pending. The overlay now hides that copy.

## A review

A second model read the cure, and had the recorder's operator unblock a write in doubt, with no excuse, in place of wiping its edge. Four more values came back. Each now has a story and a mutation.

| found by | fault | cure |
| --- | --- | --- |
| reading | a write in doubt was made unasked if its key had been given up too, though it had been made and deleted | it waits for the operator |
| reading | the copy of a salvage's lost copy had a label that no edge knew | it keeps the label |
| seed 102622339, `cut,loss,logloss,edgecut` | an unblocked write went ahead of another edge's that it replaced, and that was then made | it bans each label that no receipt shows |
| the same seed, in its third run | a home dropped an edge's offset of another stream whose receipt was given up, and that increment was then made again | it keeps the offset |

That seed's next run saw a `$min` go from 284 to 568 in a range that was given up. An edge had written 284, and a later pending write seems to have cut it in favour of 69 and 240, which the give-up took.
The judge excused the loss of 284, and yet held 568 to be gone for having been beaten by it. It now owes such a value until the next survey. Not making that cut would be worse: a reset at the edge no longer names 284.

The third run also had a revoked context refused as one from a member that had gone back in time. The refusal was right, and now gives the right reason.

`--unblock` can still bring back a write that a member had replaced. Its receipt and its record are both gone, so nothing tells it from one that was never made. It [no longer does](writes-in-doubt.md).
