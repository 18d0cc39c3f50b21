# Keep the mechanisms for slow lines, though no story needs any one of them

2027-01-08. In force.

**The problem.** The core was to shrink by 4,500 lines, and `node` and `replication` have 15,000. We looked there for what the new causal core or [the outlet](one-outlet.md) had made needless.

| we looked for | and found |
| --- | --- |
| functions that the program cannot reach (`deadcode`) | One kind of ping, now deleted |
| code that is written twice | None |
| branches for a peer of an older release | None. What mentions 1.x reads its folders |
| rules about polls, copies, expiry and removal | They serve membership and old disks, which the new core did not change |

That left the mechanisms for slow lines. They had been [switched off together](one-outlet.md#one-idle-timeout-in-place-of-windows-patience-knocks-and-turns), but not one at a time since the outlet came.

## One at a time

The 50 stories of slow lines and links all pass without turns, without windows, without reading a closed connection's remains, without the hurried first byte, or without patience within a large frame.
Only knocking from the answering end fails one. That promised some 400 lines, and was a wrong guess.

We then tried the two largest on the kernel's TCP: a member with 16 neighbours, behind a router that queues 50 packets, saves one large batch. Three runs each, all at the same time.

| | 5 MiB on 1 Mbit/s | 1 MiB on 64 kbit/s: best run | worst run |
| --- | --- | --- | --- |
| with both | 48 to 49 s | 270 s | 337 s |
| without turns | 48 to 49 s | 587 s | not within 640 s |
| without windows | 48 to 49 s | not within 640 s | not within 640 s |
| without either | 48 s | 583 s | not within 640 s |

The outlet is enough on 1 Mbit/s. The slowest line that is supported needs both, so both stay. `1db58e75` is the code without turns. The three small ones were not tried on a real line, and stay too.

**So the simulation is no judge of these.** Only their unit tests would notice their loss. Try any change to them on a real line.
If the slowest supported line became 1 Mbit/s, turns and windows could go.
