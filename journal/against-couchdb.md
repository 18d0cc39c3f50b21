# Measure against CouchDB, in a way that anyone can repeat

2027-01-05. Replaced by [the comparison of replicas](against-other-replicas.md).

**The problem.** CouchDB is what someone with Hollin's need would most likely pick instead, and we had compared the two only from its documents.

## The figures

Apache CouchDB 3.5.0 and `00cc468` ran in turn on the same six cores, with one load generator, on loopback, with 200,000 records and 15 s of load. Each figure is the median of three runs, with the worst in brackets.
CouchDB was tuned by a short sweep, and had no TLS or authentication. The generator limited our peak, and not CouchDB's.

| | ours, 3 nodes | CouchDB, 3 | ours, 8 | CouchDB, 8 |
| --- | --- | --- | --- | --- |
| most edits a second with p99 edit-to-everywhere under 1 s | 34,000 [31,000] | 700 [650] | 20,000 [18,000] | 300 [300] |
| that p99 at 300 edits a second, in ms | 17 [17] | 128 [147] | 18 [18] | 850 [913] |
| catch-up, in edits a second | 116,000 [74,000] | 7,500 [6,500] | 73,000 [68,000] | |
| disk for each record | 144 B | 398 B | 144 B | |
| resident at 300 edits a second | **324 MiB** | 119 MiB | **335 MiB** | 125 MiB |

We lost on memory, by nearly three times, because a member took its budget whatever its data. That is why the benchmark `small` exists.

## In the lab

Those figures came from a throwaway program. `depot-lab versus` is the same method, so that anyone with a CouchDB can repeat it. It starts no server, since we would set up a rival badly.
It differs from the throwaway in using the standard workload's records, and Go's own HTTP client for both systems, which costs more CPU and so lowers the peak that it can offer. The settings that the sweep chose for CouchDB are not recorded.

**The lab's version has not been run against CouchDB itself,** which could not be installed where it was written. Its calls are those that the throwaway made. All four steps were run against two nodes of
`pouchdb-server` 4.2.0, which speaks CouchDB's API, and one load there merged 62 conflicts. That found one mistake: Go's client asks for compression, and a server that compresses its change feed holds the changes back.
