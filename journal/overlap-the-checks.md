# Run the race detector beside the tests, and shard its slow packages

2027-01-09. In force.

**The problem.** `.ci/run` took 12 to 20 minutes on 32 cores, and should take ten. Its steps ran in turn, and each waited for a few packages with most cores idle.

Each figure is one run, on five pinned cores of a 32-core machine whose other cores were busy. Several packages shared those five, so the wall times are high.

| part | processor time | slowest package | its wall time |
| --- | --- | --- | --- |
| the packages that keep real time | 1,020 s | `clients` | 258 s |
| the unit tests | about 800 s | `storage/store` | 155 s |
| the stories, the edges' stories and the schedules | about 1,700 s | | |
| the race detector | about 3,400 s | `sim/edges` | 635 s |

Under the detector `sim/edges` took 1,237 processor seconds, in one process, which the detector holds to some six cores. The tests of `lsm`, `store` and `kv` mostly run one after another.

| change | before | after |
| --- | --- | --- |
| eight processes for `lsm` under the detector | 280 s | 151 s |
| the same for `kv` | 221 s | 143 s |
| the same for `store`, where one test takes 190 s | 262 s | 228 s |
| a sample of the edges' stories under `-short` | 46 s | 6 s |

The three sharded packages ran together, as 24 processes on the five cores. The edges' stories are sharded too, and the detector still runs them all.

All that does not keep real time now runs at once: about 6,000 processor seconds, or a little over three minutes of 32 cores, before compiling. That is also the length of its longest test.
The simulations run under `nice`, so the unit tests that use real sockets come first.

One run of the whole took **597 s** on the 32 cores, with its tools installed, a warm build cache and other work beside it: 43 s for the short tier, 14 s for the linters, 183 s for the real processes, and 356 s for the rest.
It used 9,900 processor seconds, so the last part is now bound by the cores. A new machine will take over ten minutes.

## What was not done

- **The simulations beside the real processes, at a low priority.** It might save two minutes. But members choose their linger by the idle share of the cores, and
  `TestARunAcrossMachinesIsFilledRunAndReportedInParts` missed its start when two such packages shared five cores.
- **A cheaper set-up for the edges' stories.** Their profile is flat. The largest single cost is 12 GB of gzip writers, of 54 GB allocated.

## Looking for rare failures

After [Stop1](bugs/bug-stop1-a-stop-spoils-a-session.md), the stories, the edges' stories and the fixed seeds were played twice with `GOMAXPROCS=32`, and twice on one thread with a runtime that was patched to yield at random at locks. None failed.
That rules out only frequent failures. Nor is the patched runtime any help: in three forms it did not find Stop1 in 1,250 plays of its seed, so it is not kept.
