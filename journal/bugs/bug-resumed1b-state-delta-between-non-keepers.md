# Resumed1b: A state delta joins two branches between members that keep no hashes of them

2027-01-09. Open. Found by the model that fixed [Resumed1](bug-resumed1-state-delta-joins-two-branches.md), as a case that its fix leaves.

**How it showed.** In a test of nine members. Two lives of a machine reached two members that are not its keepers. One took a state delta from the other while the rest were cut off. Their clocks were then equal, and each lacked writes of the other life (B8).

**Cause.** Among over eight members, only three have an origin's hashes, and the asker consults them only if the end that is ahead is one. In a cluster of any size, a head also goes unjudged once its hash is pruned, or if a member needs a full resync while the keepers are away.

**Why it is not built.** After a long absence nearly every head is unjudged. By arithmetic, a cut through the middle of 600 members hides all three keepers of one origin in eight, so waiting for them would stop most state deltas (D40).
The likely cure keeps a copy of the asker's store for a salvage, until its heads are confirmed.

**Test.** `TestAStateDeltaBetweenMembersThatKeepNoHashesJoinsNoBranches` is expected to fail.

**Nor does it wait for a keeper that is in reach only through others.** A schedule with members behind NAT once waited for good, since neither could call the other. A keeper behind a partial cut looks the same. That rule has no story of its own.
