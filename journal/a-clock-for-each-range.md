# Do not give each range of keys its own clock

2027-01-10. In force.

**The idea.** A member that returns after hours could answer at once. It would *jump* to a peer's clock, take live edits from there, fetch each key as a crew asks for it, and fill in the other ranges behind. A *stale* range stands at an older clock of its own.

**Why not.** If the link drops again midway, a batch may show in one key and not in another, and an origin's edits out of order. D8, D61 and W21 forbid that. Any design that shows part of a gap must break them, or refuse reads.
It would save about seven minutes after twelve hours away, during which the member says `Depot-Behind`. [Staying live](live-during-a-state-delta.md) and [sharing a state delta](one-state-delta-for-a-side.md) weaken no promise, and were built instead.

## The rules that were modelled

1. A jump copies a peer's permanent records and heads, and raises the *front* clock. Every range becomes stale, at the clock that it had.
2. Live edits go by R2 and R3 against the front clock. All are logged, and only current ranges apply them.
3. Own edits apply to every range, and raise every range's clock.
4. Reads, contexts and bans use the range's clock.
5. A *piece* is one range's state delta. It is joined by R7, in one durable step, once the front clock covers it.
6. A range is current once its pieces and a replay of the log make up the front clock.
7. Reports, R11, baselines and retirements use the least of all the clocks.
8. A member jumps only over edits that two disks hold whole.

They passed 20,000 random histories against the oracle, with 2.2 million writes, of which 375,000 went to stale ranges. Leaving out any of 19 checks makes a history fail.
Without the last rule a lost disk can leave a range stale for ever, as 2,996 histories ended. With it, none of the 5,032 that lost one disk did. Crashes, forks, holes, edges and late reports were not modelled.

The model is [a patch](paths/a-clock-for-each-range.patch) that makes a Go module in an empty folder. Run `go test -run Ranges` there.
