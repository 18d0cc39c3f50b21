# Unblocking an outbox leaves its writes in doubt waiting

2027-01-08. In force.

**The problem.** `depot edge outbox --unblock` could bring back a replaced write. It ended two waits: for another edge's lost write, which is safe, and for a write in doubt, which is not.
Its file stays, so it also ended a doubt that arose afterwards, of which the operator had never heard.

## No program can settle the doubt

Take two histories. In both, an edge pushes a put and hears nothing, and the cluster then gives up the range that has the stream's receipt.

1. The push arrived. A client deleted the value, and the tombstone and the log were trimmed.
2. The push was lost.

The edge's disk is the same in both. The members have no record of the key and no receipt in either, and other edits can give them equal clocks.
The put must be dropped in the first and made in the second. Keeping every removed label for good would not help, since the same give-up can take that key too.

## Options

| option | why it lost |
| --- | --- |
| Make it | It brings back a deleted value in the first history |
| Drop it | It loses an acknowledged write in the second |
| Keep each receipt twice | It makes the case rarer, and leaves it |
| **Keep it in the outbox until someone who knows asks for it to be written again** | |

`--unblock` now ends only the first wait, and brings nothing back. `--remake`, flag 8 of a push, is the operator's own decision to write those values again. Until then the edge shows the write, exports it, and sends later writes of other keys.
`TestAWriteThatMayHaveBeenMadeAndDeletedWaitsForTheOperatorOnceItsReceiptIsGivenUp` failed first.

## Setting them aside

An operator who did not want those writes could only empty the edge. That lost its later writes of the same keys, which wait behind them.
Recorded runs with `--remake` brought deleted values back (seeds 932938290, 854583784 and 36697618), and emptying the edge excused all of its writes.

With `--set-aside`, the edge keeps a durable copy of each operation that the home finds in doubt, and pushes it with no writes. The receipt moves on and stays in doubt, so the home weighs the next by itself.
Nothing comes back, and no write is lost: one that was never made is in the export. The edge had shown those writes, so it ends its sessions. Each takes one push, and the copies are never deleted.

The first two recorded runs (seeds 36697618 and 265862739) failed `lost-acked`: a late retry of such a write got its first answer, though the edge no longer showed it. That retry now gets `outcome_unknown`.
Another (891790635) failed `outbox-stays`: the pause after each short push let only 8 of its 1,100 writes go each second. A push that sets one aside now has no pause after it.
