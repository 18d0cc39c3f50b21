# A removed member says that it holds edits, and an operator lets it in

2027-01-04. In force.

**The problem.** Two schedules of `TestSchedulesOfSalvageAndRemovals` failed, and `07281b9` excused both. Each was a fault of the system.

- Seed 210. A leaver was refilled and took two writes. The one peer that held its [announcement](announce-refills.md) lost its disk. The writes were stranded on a whole disk, against promise 1.
- Seed 414 of a draft. The member that answered `removed` lost its disk before that spread. The leaver had fallen silent, so the test's operator used `--force`. No write was judged lost, but only
  because any lost disk excused a leaver's writes. The lost disk may have had their one other copy, and force then strands them.

With the excuses gone seed 210 failed again. The draft is lost, so 414 became a story, which failed: `TestARemovalThatWasLostWithItsDiskCanBeRepeatedWithoutForce`.
The schedules now use no force, and a lost disk excuses only what that member wrote.

| option | why not |
| --- | --- |
| the refilling peer signs a note, which the leaver shows | needs no operator, but does nothing for a disk that answered with no peer, nor for a lost copy |
| a drained member may always hand over its own edits | whoever finds its disk could write and delete. Its edits include roster records, which cannot be skipped (R2), so they could also let themselves in |
| **it says that it holds more, and an operator lets it in** | chosen |

The claim is a roster record, since the leaver may reach only a member that the operator never looks at. One serves until an operator acts, so a thief cannot fill a disk with them.
It counts only where the clock lacks the edit that it names, so one made to a member that was merely behind dies by itself. Once let in, the leaver is like any member that was away, and R11 keeps promise 5.

A leaver fell silent so that no empty disk would believe it. Now its call says what it is, and the empty disk declines.

**The cost.** The edits wait for a person, who must judge who is calling. A removed member that is left running calls its neighbours every eighth round.
An older binary ignores the new records and declines the new call, so finish an upgrade before reopening a removal.

**Left.** A removed member claims nothing while it is off. [Three gaps](announce-refills.md#why-announcements-went) in its claim were closed later.

Seeds 1 to 6,000 of these schedules pass with this change, and so do 3,000 ordinary ones.

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

Admissions, removals and revoked tokens are permanent records under a reserved prefix, replicated like
any others. A member being removed first stops taking writes, and says so in a record of its own. It waits until half of the other members, apart from expired ones,
hold that, so that a later disk of its own learns it from them (R16), though some have expired or lost theirs. It then names all the edits that it holds,
whoever made them; it is removed once another member holds them all, and has no damaged range. If it loses some with its disk, it names them afresh. `--force` skips that. A removed member's certificate is refused, and
its edits that others hold go on spreading.

A member that is refused as removed takes no more writes, serves no records, and no longer counts as a ready peer. If that was by force it falls silent. Otherwise it goes on
calling, every eighth round if it owes nothing, since the removal may be lost with the disk that took it. Its call says what it is, and an old or empty disk, which would
believe it, declines. It serves only peers that have accepted such a call.

It answers the refusal with its clock, and the peer says which part of that it lacks. It may have more than it handed over: that copy may have been lost, or it may have [forgotten its drain](../docs/guarantees.md#what-is-not-promised) and taken writes again.
If so, or if it has a quarantined log whose edits are still to be recovered, it names one, and the peer records that it is **owing**. That opens nothing. But a request to remove it,
at a member that lacks that edit, then begins a new attempt, which voids the earlier drain and removal. It returns like any member that was away: if it has been trimmed past, by a full resync (R11).

A caller with a certificate of the cluster is let in before its admission has arrived, since that may have no other way to come. If it has not come after 20 rounds, the member that was called writes one.
While either end of a link is taking no edits, the IDs of revoked tokens also go by themselves, and are kept in `standing.json` until their records come.

## Details as of 4.0

[The protocol](../docs/protocol.md) leaves these out.

The record of a removal waits for the edits that the leaver has named (R3), so a member that lacks them goes on taking them from the leaver. Its disk may go only while a staying member has lately said that it holds the same edits.
