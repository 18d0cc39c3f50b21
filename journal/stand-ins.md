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
