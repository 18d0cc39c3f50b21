# Take a late member's edits from one second source at a time

2027-01-04. Replaced by [the protocol core](protocol-core.md), whose one hedge keeps the idea.

In this entry, to *borrow* is to hedge, or take the same edits from a second neighbour.

[Second sources](pace-backlogs.md) had just been added, with no bound on their number.

On 200 machines, two backlogs at once made some members send three times their usual traffic. A throwaway simulation showed how that can happen: 24 members, two back with 18,000 edits each, and some of their links slow.
Most neighbours are ahead at some moment, so a member borrowed the same backlog from most of them. Three or four runs of each, with the slow links drawn afresh.

| | edits that came twice, for each member | the most in a second, at any | the slowest live edit |
| --- | --- | --- | --- |
| any number of second sources | 30,000 to 40,000 | 28,000 to 30,000 | 1.0 to 1.6 s |
| one new source at each look, each kept for its round | 10,000 to 25,000 | 10,000 to 20,000 | 0.7 to 1.8 s |
| one at a time | 22,000 to 26,000 | 10,000 to 13,000 | 1.5 to 2.5 s |
| **one at a time, and the overtaken upstream is told what to skip** (`9ca03aa`) | 14,000 to 20,000 | 11,000 to 13,000 | 0.8 to 1.0 s |

The two losers were a few lines each, and were not committed. In the story that came with it, 605 of 8,000 edits come twice, where 21,000 or more did.

With the cost bounded, borrowing could begin sooner. A wait usually ends by itself, so a member watches it for a quarter to half a round. A wait for a member whose latest edit is old will not, so since `401937a` a busy member borrows that at once. In
its story the held edit takes 130 ms, and took 350. We looked there because three long runs of `outage` had an edit of 0.3 to 0.75 s near the heal. **Five short heals of real processes showed no such stall with either code,** so that this was its cause is a guess.
