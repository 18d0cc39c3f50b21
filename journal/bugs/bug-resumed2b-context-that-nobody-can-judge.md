# Resumed2b: A context of another life removes a write at a member that cannot judge it

2027-01-09. Fixed. Found by the model that fixed [Resumed2](bug-resumed2-context-of-another-life.md), as a case that its fix leaves.

**How it showed.** In a test. A cut-off machine wrote a key twice, and a client took the context to Leeds. The machine was resumed, and gave one of those dots to a new write. Leeds's ban removed that on arrival (B4).

**Cause.** Leeds had yet to reach the context's head. The same holds for a member that has passed the head and keeps no hashes of its origin.

**Why no short context cures it.** York is cut off, and writes a key at dot 40 and again at 50. Leeds takes a delete with the context of 50, and York is then resumed.
If the snapshot was taken after 40, the client had seen 40 replaced, and it must stay gone (B5, B10). If it was taken before, and the second life wrote the key at 40, that must stay (B4).
Every disk that is left can be the same in both histories. Only the context's hash at 50 differs, and that says nothing of 40 without the edits between, which are gone.
A hash of every unstable version that was replaced would tell, but a key that is rewritten through an outage has any number (B20).
So Leeds must refuse, or keep 40, or leave it to an operator. It cannot tell either history from an ordinary cut, or from a disk that was rolled back.
That rules out an exact answer at Leeds. It does not show that the write must be lost: the last candidate below would leave it to a salvage.

**Tried.** The first three were built. Each was played with a sound York, a rolled-back disk, and four kinds of resume.

| candidate | the history that defeats it |
| --- | --- |
| Refuse a context whose head the member has yet to reach | It loses nothing. With no resume, a sound Leeds answers 428 to a context that is carried across a cut (D3), and nine stories of carried contexts failed |
| Ban only the last dot that was seen of each origin, and keep the rest as siblings | It keeps the write at 40, but would not keep one at 50. After a plain rollback the replaced value is back for good, and six stories of deletes that have no resume failed |
| York refuses an edit that bans dots which it has yet to make, if that would remove an unstable value, and stops for a salvage | A second life that is longer than the first shows no such ban, and loses its write. One that is shorter stopped, but its salvage listed the write only if it had restarted. A disk that was only rolled back stopped too |
| York makes such a value again | The longer second life, as above. With the snapshot taken after 40, it brings back a deleted record |
| Bound the ban by the stamp of the version that was seen | A frozen clock runs through the same milliseconds again |
| Put the context's head in the ban, and have York judge it | None is known for a York that keeps its disk. Every such edit of a sound member would grow, a state delta would have to judge each ban, and a salvage undo it for a branch that no folder holds. It was not built |

The last candidate was read against the code once more, and again not built. York's stop alone would save nothing: the cluster holds the second life's own branch, so a salvage finds no suspect dot, and takes the write for one that was rightly replaced. A member on release 2.0 would also make the ban with no head.

**Fix, 2027-01-10.** The last candidate was built, at level 4: the write [cites the head](../escrow.md#contexts). York need not stop. It keeps an escrow, says `writes_in_escrow`, and its salvage lists the write. All above is how it stood before.

**Why the write is listed, and not shown.** The argument above still holds for York itself: it cannot tell whether its write at 40 came before the snapshot or after. To show it would bring back a deleted record in one history. So the old test, which wanted it shown unasked, now imports the list first.

**Tests.** `TestAContextOfALostLifeLosesNothingThatArrivesLater` and the rest of its file, and the fourth scene of `depot-lab resume`. The schedules no longer excuse this.

**Fixed later.** [Resumed2c](bug-resumed2c-edge-over-a-lost-life.md).
