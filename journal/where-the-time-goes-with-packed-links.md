# Where the time goes, with packed links and live state deltas

2027-01-10. In force.

**The questions.** In [the last runs](where-the-time-goes-with-cursors.md), members on slow hosts fell behind without bound, returns were slower than in 3.0, and state deltas followed each other for ever. Now links carry packed batches, work that can wait yields at a starved member, and a member delivers during a state delta.
Among 600 real members, does the slowest keep up? Does the fleet recover under load from a surge, and from a split that outlasts its logs? And is nothing lost? One machine has neither the slow hosts nor the 600 origins' disorder.
