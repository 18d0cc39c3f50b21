# Share one state delta among the members of a side

2027-01-10. In force.

**The problem.** After a split that outlasts the logs, every member of a side lacks the same edits. Each asked across the cut for its own state delta, so the same bytes crossed once for each member, and each cost a sender a pass over its store. A sender serves two at a time, so when 60 return to 540, most wait.

## The choice

The members that stayed in each other's reach form a binary tree, in the order of their IDs. No message elects it: each member works it out from who was away. The first asks across the cut, and keeps the frames as they arrive in a nameless file, the *parcel*. Each of the others reads its holder's parcel as that grows, and keeps one in turn.
So the whole side is done a few round trips after the first member, and a holder spends no time on a pass.

A follower stages and installs the parts as its own state delta. That is right if:

- **it has all that the first member had** when it accepted, which the parts leave out. It waits two rounds for that;
- **it has no key to name,** and has not expired; and
- **a peer vouches for the snapshot's heads.** That peer has the very edits, and the follower then compares heads with it as with a sender (R15). Its log must also hold what follows them, so that the follower's spool begins with no gap.

If not, or if its holder has no parcel within three rounds, it asks for its own, and those below it follow that. Members may so disagree about the tree, at the cost of one more crossing.

Parts are numbered, and every parcel of one snapshot has the same. A follower whose holder is lost goes on from the next one above, at the part where it stopped. If the first member or its sender is lost, the side begins again, and shares at most once more.

The model of real replicas now has them install each other's parcels, and the schedules of `Sides` put faults around the heal.
It has [since run among 600](a-holder-reads-ahead.md). No test gives a follower another branch than its holder has. One run of `depot-lab record --members 7 --faults cut,kill,power --seed 6 --duration 80s` installed 130 state deltas, began to share 13, and passed.

## What was not built

| | |
| --- | --- |
| Deal ranges among a side's members, and pull the rarest from each other | It uses each line's whole rate, where a tree of two uses half. But an install needs all ranges from one snapshot, or [a clock for each](a-clock-for-each-range.md). And with an index the asker's core is the limit, at under 30 Mbit/s. |
| Fill from eight senders under one window of credit | Their snapshots differ too. On real TCP, with no store, eight gave 79 Mbit/s and one 69, and live edits had a p99 of 60 ms and 46. |
| Keep what was staged when its sender is lost for good | A new sender that covers the old snapshot could send only what has changed since, in the staged keys. The staged tables and the indexes' copies must then be written again, which is most of the time unless the line is thin. A cut or a restart of either end already costs one chunk. |
| Share a full resync | Its askers have nothing in common to check. |
| Share after a whole side was switched off | No member remembers who was on its side. |

The live edits of a gap's origins still cross the cut once for each member until the install, since a member cannot relay what it has only spooled.
