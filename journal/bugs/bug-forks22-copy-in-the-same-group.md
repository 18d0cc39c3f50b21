# Forks22: A recovered delete missed a copy that came in the same group

2027-01-06. Fixed. Found by an independent tester of recovered lives, on real processes. The fix of [Forks13](bug-forks13-own-removals-in-doubt.md) caused it.

**How it showed.** A member put a value and deleted it. An image of its disk was put back and lost its store, and the operator gave too early a time, so both edits were kept as copies.
The value was then gone at that member and back at the others, under equal clocks.

**Cause.** The delete's removal may mean the original or the copy, which have one mark, and takes the one that the record holds. At a peer the copy was in the same group as the delete, and not yet in the store.
The group was searched for the copy's name, but has it under its carrier's dot. So neither seemed to be held, and a peer that remembered the original's mark chose that.

**Fix.** The group is searched under the carrier. `TestADeleteThatIsKeptInDoubtTakesItsOwnCopyAtAMemberThatRemembersTheOriginal` shows it. It costs nothing.
