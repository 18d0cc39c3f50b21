# Have an edge's version list its ancestors

2027-01-09. In force.

An edge's write C names only the versions that its client saw, and relies on those having removed the ones before. If the members lose one, B, then what B had replaced is back until B is made again,
and C's edge shows C all along. [Masks](bugs/bug-remade3-ancestor-of-a-lost-write.md) estimated what had gone from the view before the loss, and [were wrong in three ways](bugs/bug-remade4-ancestor-that-left-no-trace.md).

## The decision

A version that an edge wrote lists its ancestors in its byline, as ranges of names. An edge's context has the lists of the versions that it was shown, and a write replaces what they cover, within its own scope.
The edge and the home use one `Effect` for that, so nothing comes back when the write is made, even if it was unblocked. The home bans the ancestors that it lacks, and does not wait for them.

- **The lists have no scopes.** A home lists only what it has had, and R3 gives that to every replica that has the version. So each part of an ancestor was either shown to the reader or had gone, which is just what a member's context covers.
- **A pending write's list is only *hearsay*,** since its edge may lack those ancestors. It takes nothing, and goes on to the next write's list, where the home cuts it down to what it has had.
- **Hearsay that the outbox has replaced whole counts as known.** That changes nothing unless the pending write in between is set aside, as below.
- **An edge sends every offset that its client saw,** and not only those that its record lacks. The home drops those that it holds before it looks at what to wait for.
- **A write's answer keeps the names that have gone,** as ancestors. A tablet used to drop them from the write itself, so a lost value that it had seen came back beside that write for good.
- **A write to a settled record lists only what it takes itself.**

| option | why it lost |
| --- | --- |
| Masks (in force until this entry) | They were wrong in three ways, and took 360 lines in two languages |
| Ranges by scope, as bans have | A read of a document would carry each field of each live patch that an edge wrote, for good, since an edge never learns what is stable. The encoding has no order by which to drop the oldest |
| Names in the header, beside *gone* | Compaction would trim them, but an edge trims nothing, and the merge operator, state deltas and wide records would all change |
| The home works the list out from its record alone | It misses what a member's edit has removed in between |
| The write waits for its ancestors | A patch would wait for lost writes of fields that it does not touch |

Only the masks and this design were built.

## What it costs

| | bytes |
| --- | --- |
| a version that replaced nothing, or that a member wrote | 0 |
| a version that replaced one value in a settled record | 13 to 15, for as long as it lives |
| each further stream or origin, while the record is never settled | 10 to 12 |
| the most, at 64 ranges | about 770 |

In the log and between members, such an edit also repeats its batch's byline, of about 30 bytes. Format 3 grew by a tail on the byline, and by a flag each on a context, a pulled version and a pushed write.

## Limits

All are in W28, or are as they were. Each can only show a replaced value until the lost write is made again.

- A list has the 64 most recent ranges. A key that is never settled, because it is hot or a member is away, forgets the streams before those.
- A home does not list an ancestor that was already lost when it made the write. It bans that, so it takes a second loss, of that write, for this to matter. A patch does not pass on a salvage's copy that has gone, since no clock says who has had that.
- A context that has no room for all its running sums sends only the offsets that it names.
- A member's version lists nothing at the members. It [gains a list as it is pulled](bugs/bug-audit1-what-a-lost-edit-had-replaced.md).

## Checks

The oracle of `sim/edges` had no rule for this bug. It now follows each write's ancestors, and fails if one shows beside the write, or at the write's edge in any session. It also fails if an edge hides what none of its writes had seen, or seen go.
Its first form failed 3 of 166 histories, by its own fault: it left out a restored edge (W26), and an edge's pending write beside a member's ban of it (W28).

`TestEdgesThatShareALostHomeShowJustWhatTheirWritesHaveNotReplaced` aims random writes at this loss, with all four kinds of member ID. With the masks, 27 of 40 seeds failed. With this design, 450 fresh seeds passed, as did 300 of the histories with every fault.

The recorder then found a case that both designs had missed (`--faults all --seed 577087042`). An edge's pending writes replaced each other, and after a give-up the operator set the middle one aside.
The first and the last were made, and stayed side by side for good: the last had relied on the outbox's order. `TestAWriteReplacesWhatTheOneBeforeItHadReplacedThoughThatIsSetAside` tells that story.

## What a review left

- **A forged push can ban another edge's writes before they are made,** by naming that edge's running stream in its ancestors, or with *unblock*. A home cannot tell that from a real loss. The token may already delete those keys, but this ban outlasts its revocation, until the other edge starts a new stream. The guide now says so.
- **By reading:** hearsay includes an origin's earlier names. So a write can remove a pending sibling that it never saw, if another acknowledged write had replaced that and is then set aside. W27 now says so.
