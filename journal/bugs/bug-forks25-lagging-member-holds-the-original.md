# Forks25: A recovered overwrite took the original at a member that lagged, and left the copy

2027-01-06. Fixed. Suspected by its developer while fixing [Forks22](bug-forks22-copy-in-the-same-group.md), and reproduced by another in the simulator. The fix of [Forks13](bug-forks13-own-removals-in-doubt.md) caused it, and was never released.

**How it showed.** A member put a value and overwrote it, and a peer was cut off between the two. An image of its disk was put back and lost its store, and the operator gave too early a time, so both edits were kept as copies.
The peer came back, and got the copies before the original overwrite. It showed the first value for good, and the others did not, under equal clocks. This was seen in format 1. In format 2 the peer's first link found the fork, and a state delta hid it.

**Cause.** The copied overwrite's removal may mean the original or the copy, which have one mark, and took the first that the record held. That peer held both. The original overwrite then had nothing to take.

**Fix.** An edit that goes by a twin's name takes that twin's version, if the record holds it with the right mark. Nothing changes unless a record holds two versions with one counter and one mark.
To prefer the copy for every removal was rejected: a client's delete of the original would then take the copy only at the members that had it already.

**Test.** `TestAWriteThatIsKeptInDoubtTakesItsOwnCopyAtAMemberThatStillHoldsTheOriginal`.

**Cost.** At most one more read of the record for each such removal.
