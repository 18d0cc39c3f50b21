# Bound1: State deltas in turn outlast the bound on slow disks

2027-01-08. Fixed. It was what remains of [the recorder's misses](../twenty-rounds.md).

**How it shows.** Five members are all cut off from each other, and each makes more edits than a log holds. Once healed, they agree in 14 rounds if a sync takes a fiftieth of a round,
in 19 at a twenty-fifth, and in 26 at about a twelfth. Nothing is lost. At the defaults that needs gaps of over 8 GiB, whose bytes take far longer than these rounds.

**Cause.** A member takes one state delta at a time, and here needs about three. Each costs dozens of syncs in a row, however small it is: for the snapshot, the stage and the install.
The recorder's `stock` fault shows the same on crowded cores. There the time goes to [the processor and the collector](../twenty-rounds.md#after-stock), and one state delta took 10 to 25 rounds.

**Fix.** [Syncs that need no order run at once](../syncs-at-once.md), so a state delta waits for about 20 in a row where it waited for 60. Links return in two or three rounds, however short those are, and a sender takes its next asker sooner.

**Test.** `TestMembersWithSmallLogsAndSlowDisksAgreeWithinTheBound` and `TestLinksReturnWithinFourShortRoundsWheneverACutEnds`.
