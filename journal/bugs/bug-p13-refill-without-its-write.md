# P13: A refilled disk answered without a write that another member still held

2027-01-05. Fixed. Found by the promise check of release 1.0.

A write was confirmed on two disks. Its author lost its disk while the other holder was away, caught up with a majority, and showed the value that it had overwritten. A majority meets another majority, but a write needs none.

An old or empty disk now covers a fresh report from every member that has not been removed. At first it left out those that had expired, which was [Trust12](bug-trust12-expired-holder.md).
`stale_disk` names whom it has yet to hear from, and to catch up with, and says when it is level with all the rest. One of those it covers must be whole, since old disks may all have forgotten a member. So a cluster
with no whole disk still needs `--accept-stale-data` at one member, and the status says that too.

`TestARefilledDiskWaitsForTheOneMemberThatHoldsItsWrite`, `TestAnOldDiskWaitsForAMemberThatItRemembersAsExpired` and `TestTheWaitForAMemberEndsWhenThatIsRemoved` show it.

**The cost is large.** A depot whose disk is new, restored, copied or damaged answers nobody for as long as any other is away. Among 600 one usually is, so the operator will often have to
choose, and the runbook says how. A new member waits too. It has no past, but nothing proves that: its folder is what a lost disk's is, and a peer that has never heard from it may only have been away. A proof would take a record, held by others before each first answer. A majority would not do, since
members are added and removed with no vote, so two majorities need not meet. One named witness would, but the override answers without it, and a witness that is away is the same wait again.
Only the operator knows that a member is new, and the runbook says that the override then risks nothing.
