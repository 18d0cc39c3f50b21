# Keep the long waits of starved members, since shorter ones lost

2027-01-04. Withdrawn: it served only the latency targets of `wide`, which [no depot resembles](stand-ins.md), and the waits were deleted in `0edcb68`.

The waits are those of [the stretched linger](stretched-linger.md), and the runs followed [the staggering of background work](stagger-background-work.md).

At 1,000 members an edit waits up to 150 ms at each of five hops, and up to 220 ms for a watch's sync. `d05791a` made those 120 and 110 ms, and relayed with no pause.

| | 1,000 members: p50 | p99 | save p99 | `storm`: normal p99, and times that |
| --- | --- | --- | --- | --- |
| as it is, `0cddbbf` | 843 ms | **1,050** ms | 57 ms | 820 ms, 1.07 (`caa337d`) |
| shorter | **777; 750** | 1,242; 1,249 | 158; 207 | 1,118, 1.22; 833, 1.59 |

The median gained and the tail lost, probably since the extra syncs bring [the disk](fewer-syncs.md) nearer to tipping. A gap of 140 ms with the old stretch was no safer: one `storm`,
a machine's first run, gave 2.68. We went back.
