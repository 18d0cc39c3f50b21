# Keep two entries of gone, and name the rest by a baseline

2027-01-08. In force.

**The problem.** While a member is away nothing is stable, and a record must remember what has gone from it. In release 1.1 every store grew with every edit.
[A header](headers-and-ranges.md) with one entry for each origin is no cure among 600 origins, so gone needs a cap, and contexts a way to cover what has left it (R30, R31).

## The cap

`go test ./internal/replica -run LongAbsenceCosts -v -gone-max N` has 600 origins edit records at random, a second apart. The figures are bytes for each record after a compaction,
without the dictionary and the baseline. Release 1.1 ran the same test, and only its tables of records were counted.

| gone keeps | store, 30 edits a record | over all present | store, 400 edits | over all present | context, 30 edits | context, 400 edits |
| --- | --- | --- | --- | --- | --- | --- |
| (all present) | 86 | 1 | 87 | 1 | 33 | 33 |
| 1 | 105 | 1.22 | 104 | 1.20 | 77 | 240 |
| **2** | **119** | **1.38** | **118** | **1.36** | **91** | **113** |
| 4 | 148 | 1.71 | 147 | 1.69 | 119 | 119 |
| 8 | 203 | 2.35 | 203 | 2.34 | 174 | 175 |
| every origin | 484 | 5.6 | 4,256 | 49 | 407 | 4,147 |
| release 1.1 (all present) | 98 | 1 | 98 | 1 | 21 | 21 |
| release 1.1 | 685 | 7.0 | 2,675 | 27 | 605 | 2,582 |

The plan said four, which misses the target of 1.6 on records this small. One saves disk, but its floor is so recent that origins which are merely quiet become exceptions.
That is the 240: the second run has fewer records, so each is edited as often as each origin writes. Reads keep 16 entries of the changes in memory. We did not measure that choice.

Our first run passed with four, at 1.26 and 1.03. The small store was mostly its dictionary and the history of hashes, which are the same on both sides.

## Contexts, and what they cost

Contexts, in bytes before signing and base64, measured with four entries. Two take 28 fewer.

| silent members, of 600 | context |
| --- | --- |
| 1 | 119 |
| 12 | 240 |
| 300 | 3,588 |

`go test ./internal/replica -run - -bench InALongAbsence`, in µs, once each. The machine's load average was over 500, so differences under a third mean nothing.

| | all present | 12 away | 300 away | release 1.1, all present | release 1.1, 12 away |
| --- | --- | --- | --- | --- | --- |
| a read | 8 | 15 | 21 | 8 | 11 |
| a page of 100 | 450 | 1,020 | 1,600 | 460 | 840 |
| the same with `contexts=false` | 450 | 610 | 450 | | |
| a read and a write | 59 | 92 | 88 | 62 | 96 |
| those, and the watch's event | 77 | 183 | 158 | 78 | 107 |
| the same with `contexts=false` | 87 | 106 | 96 | | |

A horizon needs the clock of the record's own moment, and copying that and going through it takes about 70 µs. A copy fits every record that has not been edited since, so reads share one
for up to a second. A watch reads what has just changed, and pays for a copy with each lot of events, unless it asks for no contexts.

`depot-lab bench depot` made under one edit a record, and so never met this state. It is now seeded as after 12 hours away. With 200,000 records the store was 26 MiB against 19 with `--fresh`,
and a context 145 characters against 76. That run was too short and too crowded to compare processor time.

## Edits that nobody asked for

- **Ticks come only in a stall.** The plan had one each minute while others write. With all present, the few floors are seconds old, so a tick a minute would spare no exception.
- **A baseline comes when it saves entries,** and not hourly. It takes 11 bytes an origin in every store for good, and a small cluster never needs one.
- **Open origins are chosen by their stamps,** and not one for each member. An edit of the roster has an origin of its own, which would be its member's newest, and a stand-in has a hundred in use.
- **An origin's end is an edit of its own kind,** and not an infinite time. The batch's time stays one that lags and feeds can use.

## What the tests found

- An author whose wall clock was before 1970 had stamp zero, was never open, and was put past each baseline by that baseline. With the tests' low threshold it made them for ever. The author no longer counts towards the gain.
- A retirement that waited for someone else's sync was unwritten when time jumped, so the replica was opened again. These edits now sync at once.
- About 1,500 schedules with floors showed no wrong answer that came from a horizon. The failures that we traced were all at an expired member, with contexts that had none.

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

While a member is away, a record's gone keeps its two newest entries, and the *floor* stands for the rest. The context of such a record must cover
all that its replica had up to the floor. A *horizon* names that in a few bytes. Wrong wall clocks make it longer, and never wrong.

- **R30. A batch's *stamp* is the wall time, raised so that it never falls within its origin.** A replica keeps each origin's first and last stamps
  beside its clock, and a retirement keeps the last. Stamps may repeat, so an origin has *passed* a stamp only once its last is higher.
- **R31. A horizon covers the newest stable *baseline*, and that baseline's *open* origins up to the floor.** A baseline is a permanent edit that holds
  its author's clock, and waits for it. It marks as open the origins that seem to be in use. The context lists, each with its exact counter:
  - an open origin that has not passed the floor here, or whose sibling a partial read left out. That is an *exception*, and is not covered by stamp;
  - any other origin that is past the baseline, unless it began above the floor.

  A write bans, up to the floor, each origin that its context covers by stamp and that has not passed the floor where it is made.

Members make three kinds of edit unasked, only to keep contexts short. No feed, watch or scan shows them, and an idle cluster makes none.

| edit | is made by | when |
| --- | --- | --- |
| baseline | the lowest member in reach, if that is half the cluster | it would save 8 entries and the last is an hour old, or it would save 64 |
| tick, which is empty | a member whose origin is open, and idle | each minute, while others write and the watermark is a minute behind |
| end, which passes every stamp | a member whose origin is open | at a clean stop |

A baseline is an ordinary record, so state deltas carry it and a damaged one is repaired. Until then reads name an older one, or none, and a write whose context names it gets 503 `damaged`.
