# Bound1: State deltas in turn outlast the bound on slow disks

2027-01-08. Open. It is what remains of [the recorder's misses](../twenty-rounds.md).

**How it shows.** Five members are all cut off from each other, and each makes more edits than a log holds. Once healed, they agree in 14 rounds if a sync takes a fiftieth of a round,
in 19 at a twenty-fifth, and in 26 at about a twelfth. Nothing is lost. At the defaults that needs gaps of over 8 GiB, whose bytes take far longer than these rounds.

**Cause.** A member takes one state delta at a time, and here needs about three. Each costs dozens of syncs in a row, however small it is: for the snapshot, the stage and the install.
The recorder's `stock` fault shows the same on crowded cores. There the time goes to [the processor and the collector](../twenty-rounds.md#after-stock), and one state delta took 10 to 25 rounds.

A trace of the story shows about 60 syncs in a row for each state delta. About a dozen look needless: the spool's seven, two of the snapshots' folder, and one between each manifest's two copies.
The story needs some 25 fewer, since its links take six rounds to come back. So those were left.

**The likely cure.** A small state delta could be sent from memory and staged in memory, since it need not resume. That is a second path through the install, for settings that only tests use, so it was not built.

**Test.** `TestMembersWithSmallLogsAndSlowDisksAgreeWithinTheBound` is expected to fail.
