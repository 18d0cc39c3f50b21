# Time later versions against the first that worked

2027-01-04. Replaced by [the baseline among stand-ins](stand-ins.md#the-baseline).

In this entry, `rate` was a benchmark of 16 one-core members that shared 25,000 edits a second.

The tag `first-working` is commit `ff26845`. Later versions are timed against it, with the same command lines. It was
the first commit with the whole main job, the lab and its benchmarks; state deltas and trimming were already in it.
On real processes, two partitioned members kept both edits of one record, every acknowledged write survived SIGKILL of
all members under load, and a member caught up from a peer other than the origin (`internal/lab/stories`).

On a 32-core virtual machine that ran nothing else, three runs each unless it says otherwise:

| command | result |
| --- | --- |
| `bench rate --warmup 4s --duration 10s` | saturated: 11,842, 16,936 and 16,965 of 25,000 edits a second were made, so no finite p99; 95 wire bytes an edit |
| the same with `--rate 8000` | p99 8,520, 5,929 and 6,875 ms; 102 to 103 bytes |
| `bench wide --duration 15s --patience 20s` | 600 members at 1,000 edits a second had not converged 20 s after the load, in any run |
| `bench wide --rate 100`, one run on a busy machine, a few commits earlier | 600 members converged, with nothing lost; p99 4.3 s; 124 MiB each |

So the baseline converges with 600 members on one machine only under a tenth of the standard load.
