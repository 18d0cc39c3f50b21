# Trust19: A write was still confirmed on a member that its author's next disk would not wait for

2027-01-06. Fixed.

Found by an independent tester of the fixes for Trust15 and Removals2.

**How it showed.** As [Trust15](bug-trust15-copy-on-an-unknown-member.md), with one lost disk, in two ways. York had founded the cluster alone, and added Derby while Leeds, which it had added earlier, was away. Or Leeds was a founder, and had expired.
Each time Leeds vouched for York's new disk, and had never heard of Derby.

**Cause.** Two shortcuts. If the identity listed no other member, all counted, though they need not know of each other. And a stable admission needed no witness, though the watermark passes members that are expired.

**Fix.** Only a report makes a witness. If the identity lists no other member, one that all the others hold the admission of is its own witness, and can be that of the rest. Later members that have yet to report any edit are passed over ([Trust21](bug-trust21-unheard-taken-for-empty.md)).

**Tests.** `TestANewMemberIsNoCopyThoughTheOlderOnesHaveExpired` and `TestASoleFounderCountsNoMemberThatAnotherHasNotHeardOf`, in both formats.

**Cost.** Availability: while the older members are away, a new one does not count however long that lasts, until they are back or removed. Writes that need its copy get 202, and a drain waits.
The first start after release 1.0 remembers no witnesses, so it counts members that its identity does not list only once one that it lists has reported. At a sole founder that takes a report of every expired member, or its removal.
