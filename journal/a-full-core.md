# Serve a sync first, and sync less often, on a core that is nearly full

2027-01-05. In force.

**The problem.** [On 300 real members](hollin-for-version-1.md) p99 was 557 ms, and we blamed slow disks. That was wrong. We ran 120 one-core members on 40 machines, with 25,000 edits a second,
16 neighbours and 208 edits a second at each depot. Each member logged every sync, hold of the write lock and late timer of over 30 ms.
Nearly every slow edit was late at one member only, and the same six of the 120 were the last for half of them. The fullest cores of the run were 92 to 98% full, with the depot's load, the network's tunnel, the disk's interrupts and the host.
At those members a sync often seemed to take 50 to 200 ms, where the median member's whole save took 4.

We put that down to Go's scheduler, from its design and the trial below; we did not trace a stall. A goroutine that returns from a blocking call joins the global queue, which a busy processor looks at once in 61 turns.
A goroutine whose timer is due runs next. So flushes and lingers, which sleep, came before the sync that every client was waiting for. A save or a watch waits for two syncs, or more if the log rolls.

## The trial

Machines differ too much for one run to be compared with another. So all members changed variant together every 6 s, within one run. Each row has about 640 sampled edits, so its p99 is rough.

| edit-to-everywhere, ms | p50 | p90 | p97 | p99 | a member's CPU |
| --- | --- | --- | --- | --- | --- |
| as it was | 284 | 417 | 497 | 590 | 44.9% |
| `GOMAXPROCS=2` on the one core | 301 | 648 | 818 | 1,113 | 47.4 |
| `GOMAXPROCS=4` | 278 | 453 | 515 | 561 | 48.1 |
| a linger of 30 ms, not 20 | 217 | 323 | 413 | 509 | 43.1 |
| syncs at least 10 ms apart | 248 | 359 | 418 | 485 | 43.7 |
| a timer looks for the sync's end | 231 | 359 | 469 | 510 | 45.5 |
| **both of those** | **209** | **276** | **331** | **367** | 43.0 |
| both, and a watch does not yield | 208 | 295 | 355 | 401 | 42.8 |

A second run had cheaper edits, and its hosts were calmer. No core was over 87% full.

| | p50 | p90 | p97 | p99 | CPU |
| --- | --- | --- | --- | --- | --- |
| as it was | 190 | 271 | 337 | 383 | 39.5% |
| **both** | **172** | **223** | **269** | **307** | 37.7 |
| both, with 5 ms | 179 | 262 | 325 | 417 | 39.2 |
| both, with a linger of 30 ms | 193 | 244 | 299 | 358 | 35.7 |
| both, and a background task yields after each rest | 176 | 256 | 370 | 440 | 37.7 |

The variants were switches in a trial build, and were not committed. They had a fixed gap. The rule that was kept, below, was not timed against it, and its numbers are chosen and not tuned.

## The choice

Both. The thread that syncs sets a flag before it asks for its processor back, and the log's writer looks at that every 3 ms (`vfs.promptCall`).

Spacing the syncs took a save's median from 4 or 5 ms to 10 or 11, so a member pays it only when it must. The gap grows from nothing, with half of the core spare, to 15 ms with none (`Budget.Gather`).
It applies only while most of what is synced comes from others. Otherwise one client that writes in a loop would fill the core, and be slowed for it.

## Background work leaves more idle

With 40 million records, the tail came back once compaction began, after about seven minutes. Compaction and the index of conflicts took all but 15% of each core, so that every member was nearly full,
and a flush, a collection or the host then filled it. They now leave 28% and 33%. A repair still leaves 15%, and compaction still takes up to half of the core as it falls behind.

This run had 120 members on 30 machines of four cores, for 640 s, and changed variant every 12 s.

| | edits | p50 | p90 | p97 | p99 | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| the whole run: as it was | 6,457 | 176 | 234 | 292 | 360 | 40.2% |
| **more idle** | 6,360 | 173 | 221 | 263 | 311 | 38.6 |
| its last 200 s: as it was | 1,946 | 194 | 272 | 354 | 439 | 45.8 |
| **more idle** | 2,126 | 180 | 235 | 285 | 342 | 42.0 |

**This overstates the gain,** since the first variant also did the work that the second had put off. Over hours a busy member must compact as much as it takes in, and will do so with more L0 tables. That was not measured.

## Left

- The write lock is sometimes held for 30 to 160 ms, most often in a member's first minute, and with a few page faults. We take that to be the host finding memory for a huge page.
- Finished syncs are looked for by a timer, which leans on how Go schedules today.
- None of this helps a core that is over full.
