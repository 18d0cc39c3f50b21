# Resumed1b: A state delta joins two branches between members that keep no hashes of them

2027-01-09. Fixed. Found by the model that fixed [Resumed1](bug-resumed1-state-delta-joins-two-branches.md), as a case that its fix leaves.

**How it showed.** In a test of nine members. Two lives of a machine reached two members that are not its keepers. One took a state delta from the other while the rest were cut off. Their clocks were then equal, and each lacked writes of the other life (B8).

**Cause.** Among over eight members, only three have an origin's hashes, and the asker waits for them only if the end that is ahead is one. Otherwise it [asks about eight heads](bug-resumed1c-keeper-in-reach-goes-unasked.md), and believes only a keeper that has reached the sender's. In a cluster of any size, a head also goes unjudged once its hash is pruned, or if a member needs a full resync while the keepers are away.

It goes on, too, if the head is stable, and reports compare only counters, so holders of the other branch can make it so. [Line1](bug-line1-keeper-that-cannot-be-called.md) has that case, and a keeper on release 2.0.

**Why every cure costs sound members when no keeper is in reach.** York's dot 5 is the asker's head. The sender is at York's dot 600, by a log that has since turned over, and nobody else is in reach.
If York was never resumed, the state delta must go on (D40), and drop what those 595 edits replaced. If York was resumed at dot 4, it must not.
The asker's disk is the same in both histories. The sender's can differ only in the hash at 600, which says nothing of 5 without the edits between.
So the sender must have kept the hash at 5, or the asker must wait, or it must keep what it drops. Each is paid in the first history too.
This does not cover the heads past the eighth, whose keepers may be in reach. Asking about them all needs one question for many origins, which has not been built.

**Tried.** The first three were built, and played on nine members with and without a resume.

| candidate | the history that defeats it |
| --- | --- |
| Ask the keepers of every unjudged head, and go on if they are silent | The test itself: the branches are joined as before. After an absence it also makes up to three calls for each of 600 origins |
| Ask them, and wait | It cures the test. With no resume, the same two sound members had not converged after 120 rounds. By arithmetic, a cut through the middle of 600 members hides all three keepers of one origin in eight |
| Every member keeps every hash | It cures the test. A sender that has lost its hashes, or had those edits by a state delta, must still wait or guess. It takes [60 GB a week](../forks.md) at each member, at full load |
| Keep every hash only until it is stable | Nothing is stable during the absence that leads to a state delta, so it is the same |
| Look in the records for a dot with two values | The sender leaves out what the asker's clock covers, and a write that has been replaced leaves nothing to compare |
| Keep the asker's old store for a salvage, until its heads are confirmed | None is known against the loss, but the replicas still differ until a keeper is back. It pins up to a second store after any long absence, and is a new mechanism in the store, the salvage and the disk's budget. It was not built |

**Fix, 2027-01-10.** The last candidate was built after all, as [an escrow](../escrow.md). It is a checkpoint of hard links, which a salvage reads as it does any store, so it needed little that was new. Every gap is then put to its keepers in the background, past the eighth too.

**What stays.** The two replicas are unequal until a keeper is in reach, as the argument above shows that they must be (W9). So the old test, which demanded that they stay apart or agree with nobody else in reach, could be passed only by a wait. Its successor demands that the fork is found once the links are back, and that no write is lost.

**Tests.** `TestAStateDeltaThatJoinsTwoBranchesLosesNoWrite`, `TestAFaultWhileAnEscrowIsTakenLosesNoWrite`.
