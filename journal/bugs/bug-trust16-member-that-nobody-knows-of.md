# Trust16: A refilled disk does not wait for a member that none in reach knows of

2027-01-06. Withdrawn: the operator's folder now prevents it, and for an older copy of an identity it is a limit.

Found by an independent tester of the operator's tools. It is what is left of [Trust15](bug-trust15-copy-on-an-unknown-member.md).

**How it shows.** York adds Derby while the others are out of reach, and its edits reach only Derby. Derby is cut off, York loses its disk, and the others return. York answers without those edits until Derby calls. None is lost.
With one lost disk those edits were never confirmed as being on two. With more, such as York's and that of the only other member that had heard of Derby, they may have been.

**Why no member can fix it.** Take a second history, in which Derby was never added and York made no such edit. After the loss, York's disk and those of all the members in reach are the same in both, and so is all that they can send.
In the second York must answer in the end, since nobody is missing. So it answers in the first too.

The only way out is to keep the first history from happening: to send Derby nothing until the others know of it. Then York's edits would be on one disk where they could be on two, and would be lost with it.
That breaks the promise that a write reaches every replica that stays reachable, and trades an old answer for lost data. Refusing to add a member while any other is away would come to the same, and among 600 one usually is.

**What does know** is the operator, whose folder has Derby's identity. Adding Derby again at any member makes York wait, so that is now a step of the runbook for a lost disk. `TestARefilledDiskWaitsForAMemberThatHasBeenAddedAgain` shows it.

**Cured on 2027-01-08, for a depot that is rebuilt as the runbook says.** `depot member add` lists the new member in every identity in the operator's folder, and a fresh list keeps members that the member which was asked has not heard of.
York's new disk then waits for Derby with no further step. `testdata/rebuilt_beside_newcomer.txtar` shows it on real processes. The argument above still holds for an identity that was copied before the addition.

**The test of what holds found a worse fault.** `TestARefilledDiskGetsItsEditsBackFromAMemberThatNoneInReachKnewOf` plays the old scenes, and then heals the network. York stopped for good with `edits_in_doubt`:
Derby had been filled by a state delta, and could not judge the head that York had been refilled with. Such a head was excused only while the disk was still waiting. Now it is for every origin that the lost disk explains.
