# Keep one frame for each link, and stop tuning links

2027-01-10. In force.

**The problem.** Among [600 members](where-the-time-goes-with-packed-links.md) an edit took 18 µs, against a target of 10. Sending was 21% of that and reading links 12%. A fault in the codebooks had inflated both, and its cure had never run on real processes.

## The roofline

This is one member on a core of its own, with 25 links, 600 origins and 18 edits in a frame. It relays each edit once. The shares are of 21,900 samples by `perf`, and an edit took 14.8 µs in all.

    depot-lab bench feed --documents --members 26 --frames 1100 --outlets 24 --own-rate 42 --serve=--linger=23ms --records 200000 --memory 256MiB \
        --settle 0 --warmup 5s --duration 16s --rate 20000

| | µs an edit |
| --- | --- |
| the kernel's writes, which on loopback include the far end's receiving | 0.8 |
| its reads | 0.5 |
| the cipher, both ways | 0.2 |
| unpacking and hashing | 0.4 |
| **the limit, with as many frames** | **2.0** |
| choosing a frame's batches, and copying them | 0.6 |
| all else on links, of which no part is over 0.2 | 2.1 |
| **links** | **4.7** |

So links that cost only their limit would leave 12 µs, and **they cannot meet the target.** Building a frame once for many links could save no more than the 0.6. Fewer frames [add delay](a-slow-member-keeps-up.md#shorter-lingers-do-not-pay).

That benchmark has only 26 members' reports and routes. So we profiled the model with 600, for 30 s from their start. The real protocol core took 7 ms a second at each, which is 0.3 µs an edit.

## What we tried

The same program took from 14.8 to 16.4 µs as the host's speed varied. So each cost is given over that of delivery in the same profile, which neither change touches. The runs were made in turn.

| over the time of delivery | before | after | |
| --- | --- | --- | --- |
| fetching a link's tables together: choosing and copying | 0.18, 0.18, 0.18 | 0.12, 0.12, 0.13 | kept |
| the same: decoding | 0.30, 0.29, 0.32 | 0.24, 0.26, 0.27 | kept |
| [socket calls that Go is not told of](paths/raw-socket-calls.patch): writing | 0.33, 0.33 | 0.32, 0.30 | dropped |
| the same: the scheduler and its monitor | 0.44, 0.34 | 0.41, 0.37 | dropped |

The first saves about 0.35 µs, or 2%. That is too little to show in the whole: 15.5, 15.5 and 16.4 µs became 12.5, 15.6 and 15.9.

**A member that was behind paused at each review of the watermark.** For each report that it could not yet count, it built a map of that report's whole clock, with the protocol's lock held. It now looks only at the author's entries.
Among 600 that took 56, 55 and 48 ms, and takes 10, 7 and 10 (`BenchmarkReviewWhileBehind`). A review comes every 16 s there, so this spares slow members a pause and little of their time.

## The codebooks, on real processes

These are runs of `bench wide` with documents, in which every member was a [stand-in](stand-ins.md), so that there were 600 origins. Each had eight neighbours, and all shared three cores. A temporary counter gave the frames' bytes in each ten seconds of the steady load.

| | 20 members, 1,100 edits a second: before the cure | after | 50 members, 450 a second: before | after |
| --- | --- | --- | --- | --- |
| bytes of an edit in frames, with codebooks | 66 to 70 | 66 to 69 | 69 to 74 | 68 to 74 |
| least % of batches that came with the current codebook | 72 | 97 | 70 | 98 |
| bytes on the wire | 87 | 90 | 110 | 110 |

Summaries and packets weigh more at such low rates. In the benchmark above an edit takes 78 bytes on the wire.
**So the cure works on real processes, but these runs are too small to show the fault:** old codebooks lingered without it, and then died out. Only a large run can show that the 144 bytes are gone.

Beyond those rates the three cores were full. With 57 members and 1,000 edits a second, two runs had not converged 45 and 60 s after the load was due to end. Each member then had a nineteenth of a core. We found the pause above in their profile. A run without it, and with more patience, converged after 103 s and lost nothing, so it is not shown to help there.

## Edits that came twice

`TestEditsThatWaitForOthersAreNotSentFasterThanTheyCanBeParked` once failed, and then passed over 250 plays. We did not find its cause, but reading gave two ways for many edits to come twice.

1. Parked edits are released in pieces, and meanwhile counted as neither parked nor delivered. A cursor that was placed then brought them all again. That is fixed.
2. A source says which members' subscriptions have ended, and on a link with a queue that may answer an earlier request. No traced play showed it.

[Numbering the requests](paths/numbered-requests.patch) closes the second. These are four seeds of the model in `TestAGroupsBacklogComesOnceAndHoldsUpNoLiveEdit`, which plays the first and allows 300 ms.

| | as it is | with numbers |
| --- | --- | --- |
| % of edits that came twice | 1.7, 1.7, 1.0, 2.1 | 1.4, 1.1, 1.5, 1.2 |
| p99, ms | 282, 261, 263, 287 | **320**, 285, 253, 215 |

The means are alike, but it fails that test, so it was left out. The model replays exactly, so the test cannot fail by chance. Any change to the protocol may still move it past its limit.
