# Stall8: The recorder's members miss the bound after `stock`

2027-01-09. In force. A model traced it. Neither the store nor the judge was changed, so such a run can still fail.

**How it shows.** `depot-lab record --faults stock,expire,index,edgecut --seed 106132274` runs five members and two edges with rounds of 100 ms, logs of 16 KiB and 16 MiB of memory. On three cores, for 30 or 40 s:

| run | most rounds to agree |
| --- | --- |
| with `stock` | 50 |
| with `stock`, profiled, beside a compiler | 29 |
| with `stock`, on a build of half an hour later | 13 |
| with `cut` in place of `stock`, on that build | 9 |

No change between those builds was aimed at this, and a seed does not fix the timing.

**Cause.** With so small a log, members catch up by state deltas, and each takes one at a time. In both misses the last member took two in a row, of 11 or 12 rounds each, and 7 or 8 rounds passed between the first's install and the second's offer.
In the run of 13 rounds a state delta took 2 to 7.

Those times follow the processor. In that run the cores were over 90% busy while the members agreed. In the profiled run, state deltas had 4% of the samples in the three seconds that followed the first wave of them.
Go's collector had 28%, the search for conflicts 17% and the indexes 7%. Merging documents took 12% of the members' time over the whole run, so the 20,000 sums are a part of the load, and not most of it.

**What follows.** This is the overload that W15 excepts, and curing it is work on speed. The search for conflicts could give way while a state delta is under way.

**Not traced.** The survey of 492 rounds, and the write that had no answer for 20 s, [were seen once](../last-check-of-release-2-0.md). Their command was run again, drew no `stock`, and showed neither.

**Without `stock`.** `--faults plain,edges,index --seed 138281376` took 44 rounds at one survey of 20, while a compiler and a second recorder had the same cores. Its last member took five small state deltas in a row, of 2 to 5 rounds each, and none hung. Overload is the likely cause, but that run was not profiled.
