# Measure one depot among stand-ins, in place of `rate` and `deep`

2027-01-05. In force.

**The problem.** Two of the first benchmarks measured a load that no depot has. `rate` gave one member 27 times the clients of Hollin's busiest depot, and `wide` set a
latency for 600 processes on 32 cores. Mechanisms were built to pass both. `deep` had the right clients, but its member relayed nothing and saw two origins. We needed the cost of
one real depot, on one machine, while the protocol, the frames and the encoding of values were all being rewritten.

## What stands in for 599 depots

| option | why not, or why |
| --- | --- |
| a feeder that speaks the wire protocol | It is the cheapest to run, but it is a second implementation, which every change to the protocol would break. Not built. |
| real nodes inside the lab, with ready-made edits handed to their replicas | It depends on the node's options, the form of an edit and the encoding of its value, and it needs a ledger and an audit of its own. Not built. |
| **the real program, built with a tag that lets it write as many origins** | It depends on one line, where a write gets its origin. The load, the ledger and the audit are those of every other benchmark. |

The price is CPU. Each stand-in serves about 4,000 edits a second over HTTP and applies the rest, which took 1.4 cores each, so a run needs about twelve.

## Making it relay once

A real depot sends each edit on once, on average. In a star of *k* stand-ins the centre sends each on *k* − 1 times, and if they are all linked it sends none. Partial meshes
give one in between only through the routing's way of breaking ties, which was about to change. So the six stand-ins that write are all linked, and one member that writes nothing can reach only the real one.
That holds under any routing. The first run relayed 0.99 of the edits that it received, and sent 1.05 of the bytes.

The edits come in on six links, in frames of about a real depot's size, but leave on one. So the benchmark misses the cost of several hundred small sends a second. We did not measure that.

## The baseline

`174ae7b` is the code of `00cc468` with these benchmarks, and stands for it in comparisons. One run of each there, on a shared machine with 9 to 23 of its 32 cores busy:

| run | figures |
| --- | --- |
| `depot --records 2000000 --memory 64MiB --duration 30s` | 16.5 µs an edit (16.3 and 16.7 in the halves); 109 wire bytes; 528 bytes written |
| `outage --records 1000000 --memory 128MiB --duration 5s --after 25s` | level 6.5 s after a 10 s cut; the one-core sender's save p99 was 3.1 times normal |
| `small --duration 5s` | 160 MiB just after the start, and 201 after the load |
| `aged --idle 8s --duration 8s --warmup 2s --no-pin` | 97% of a core when idle; 5.8 times the memory, and 26 times the p99 edit-to-everywhere, of a new cluster |

The wire bytes agree with the 105 to 113 of real clusters. The small store has less memory and writes more for each edit than a full one, so compare only runs of one size.
At full size compaction settled in the seventh minute, after about 0.26 edits for each record, which is where the default of 0.3 comes from.

## The benchmarks in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

### The benchmarks

A benchmark exits with a failure if an answer or a replica is wrong, or if `split` misses the bound of 20 rounds. A target for speed that is missed is only marked.

| `depot-lab bench …` | standard size | what it adds to the common figures |
| --- | --- | --- |
| `depot` | one real member on one core, 40 million records, 25,000 edits/s, 10 minutes after 8; [stand-ins](../docs/testing.md#the-benchmarks) for 599 others. One more has been away for 12 hours, so every record has a floor; `--fresh` begins as it leaves | that member's CPU, wire bytes and disk writes for each edit; its saves against a bare fsync on the same disk; its reads, contexts, memory and data folder; its return from SIGKILL |
| `feed` | as `depot`, but the lab itself plays the neighbours, with no line, so it needs three cores at any `--rate`. `--frames`, `--routes`, `--outlets` and `--batch` shape the stream, and `--own-rate 0 --outlets 0` leaves a replica that only applies | as `depot`, without edit-to-everywhere. Every relayed edit is checked, and every record after a SIGKILL |
| `query` | one member with one core takes 25,000 patches a second from a neighbour that runs inside the lab, and relays none. It builds one index, and then two more | the build's time; the indexes' CPU, disk and wear; pages of 100 matches, and counts of a million; saves meanwhile. Each answer must be exactly right after some edit of the last five seconds, and each index at the end |
| `outage --cut 90s --after 2m` | that member is away, and its only neighbour is another real one on one core | time and bytes to catch up, and what that cost the sender's own crews. `--kill` stops it instead of cutting its links, and `--no-one-sender` links it to every stand-in |
| `outage --every-record --log-limit 1GiB --after 15m` | cut off until every record has changed | the same, by state delta. It takes about an hour |
| `catch-up` | three real members return to four stand-ins at 25,000 edits/s: after 20 s down, a 90 s cut and a 300 s cut | back-to-current against Hollin's targets. It takes 11 minutes; `--cuts 90s` takes 3½, and `--cuts 0` one |
| `refill` | an empty member copies 8 million records from its only neighbour, under load, each on one core | its time against that of its bytes on the line; the share of the line that the copy leaves unused; what it adds to the sender's saves |
| `return` | `feed` with 8 million records, and a second real member that has missed 12 hours. It has no records with `--empty`, and has missed only `--duration` with `--fresh`. It needs five cores | as `refill`, and the sender's disk and memory |
| `absence` | 3 members and 400,000 records, with one away for 27 edits a record, as in 12 hours at Hollin. `--members 14 --away 12` has twelve go in turn | the disk, memory and CPU of a member that stays; the time and bytes of the returns |
| `crews SCENE` | 2 members, one of them on one core with 300 edits a second of its own | its crews' times beside a scene: `watches`, `readers`, `batches` (give it `--members 9`), `peers` (give it `--mbit 0`) or `calls` |
| `thin` | 9 members, one of them on 1 Mbit/s, with 0.4 Mbit/s of its own edits | how long those take to be everywhere, and what it says of its lag. `--flap 10s` cuts its line now and then, and `--rate 5000` gives it a stream that it cannot carry |
| `edges` | one real member, a stand-in, and an edge with 800,000 records and 500 changes a second on 2 Mbit/s | the edge's first fill, bytes for a change, memory, and returns after 1%, 10% and all of its records have changed; the delay to an edge of another parent |
| `edges --edges 50 --slices 20 --rate 25000 --members 4 --records 500000 --duration 2m --edge-dir /dev/shm` | fifty edges with 2% of the keys each. It needs 20 cores | what they cost their parent and its crews. `--others` adds edges at the other members |
| `edge-crowd` | 8 members with 1,000 edges that write, and the same writes with no edge. It needs 6 GB of disk | the members' clocks, contexts, time to trim while a tenth of the edges are away, and idle traffic |
| `opening` | 5 members, one of them cut off, and a new one | how long the new one takes to answer |
| `small` | 3 members, 200,000 records, default flags | resident memory just after the start, and after a light load |
| `aged` | the same, with a million past runs, all stable | idle CPU, memory, traffic and latency, against a new cluster's in the same run |
| `wide` | 600 members, 20,000 records, 1,000 edits/s, 6 cut off | idle traffic. Latency is reported and has no target, since 600 processes share one machine |
| `wide --restarts 10000` | | idle traffic again, after that many restarts with an edit each |
| `wide --members 1000 --rate 500` | | |
| `storm` | as `wide`, plus 200 edits/s on one record | siblings over time, and the record's size once resolved |
| `storm-zipf` | 16 one-core members, 2 million records, 25,000 edits/s with Zipf 0.99 | |
| `split` | as `wide`, 300/300 with 2 MiB logs | rounds until the replicas are identical |
| `split-kill` | as `wide`, 10% killed | the survivors' worst round, and rounds until normal |
| `hollin` | 12 members | nothing: it rehearses [the run across machines](../internal/lab/README.md#across-machines), with `--edges` and `--index` as there |

### Stand-ins

In `depot`, `outage`, `refill` and `catch-up`, a few members make the edits of all the other depots. A stand-in is the real program with a whole replica, built with
`-tags standin`, which lets it spread its writes unevenly over a hundred origins or more. So the real member keeps a clock of 600 entries, and nothing in the lab knows the protocol.

In `depot`, six stand-ins are linked to the real member and to each other. Another member can reach only the real one, which therefore relays each edit once:
`relayed_over_received` shows that, and `origins_seen` counts the origins of the hot records' values. One more is declared and never starts, so that nothing becomes stable. The timing starts once there have been
0.3 edits for each record (`--settle`); `cpu_first_half` and `cpu_second_half` differ if compaction had not settled by then.

This is kinder than 600 members in two ways. The relayed edits leave on one link in large frames, where a real depot spreads them over 28, and there are nine members' reports instead of 600.
At the full rate the stand-ins are overloaded, so edit-to-everywhere measures them. They and their load need about 25 cores, and each replica grows to its full size on disk, so allow 60 GB. `--members 4` needs about half of that, and gives the real member three links.
To run smaller, scale `--memory` with `--records`, as in `--records 2000000 --memory 64MiB --duration 30s`.
