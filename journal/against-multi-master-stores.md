# Compare with stores in which every site writes

2027-01-10. In force.

**The problem.** [The comparison of replicas](against-other-replicas.md) had one writer, and measured release 2.0. It said nothing of what this store is for: sites that all write, and are cut apart.

**The choice.** [One driver](paths/versus/main.go) gives each system the same work. It speaks each protocol by hand, since it shares the servers' cores. It is a module of its own, which no test builds.

    unshare -n versus -cores 29,30,31 -system depot -program depot -test sites -records 10000 -rates 600 -backlog 6000 -patience 90s
    taskset -c 30,31 unshare -n versus -cores 29 -system depot -program depot -test single

| system | from | |
| --- | --- | --- |
| ours | `b5e6c09e` | with TLS between members, and tokens |
| OpenLDAP 2.5.21 | Debian 12 | each site provides for the others, and syncs each change |
| Valkey 9.1.0 | conda-forge | `appendfsync always` |
| etcd 3.4.23 | Debian 12 | by gRPC, with serializable reads. It is old, so its reads prove little |
| KeyDB | **not measured** | neither Debian 12 nor conda-forge has it |

The machine was a virtual one of 32 AMD EPYC cores, **shared with other work at a load of 40 to 49,** and so was its disk. Each phase lasted 6 s. The systems ran in turn, three times, and the cells give the runs in order.

## Three sites

Each has one core, and they talk over loopback. An edit is a read and a synced save of a 250-byte record, and a tenth go to a hundredth of the keys.
In the test of losses, each site adds to lists by a read and a write of the whole value. Our client merges the siblings that it reads. OpenLDAP's attributes of many values were not tried, and might do better.

| | ours | OpenLDAP |
| --- | --- | --- |
| peak edits a second | 5,611; 9,001; 9,426 | 937; 2,631; 3,502 |
| s until every site then had them | 0.02; 0.02; 0.00 | 24; 17; 18 |
| µs an edit at each replica, at the peak | 102; 81; 79 | 1,051; 568; 441 |
| the same at 600 a second | 458; 483; 367 | 1,139; 733; 613 |
| an edit is everywhere at 600 a second, median ms | 19; 11; 8.1 | 1,413; 83; **7.6** |
| bytes written for an edit, at the peak | 423; 473; 438 | 101,515; 105,446; 95,800 |
| bytes to each peer for an edit, at the peak | 117; 126; 103 | 1,654; 1,444; 1,392 |
| s to agree after 9,000 edits made apart | 0.04; 0.10; 0.07 | 3.1; 4.8; 4.8 |
| of about 3,000 additions, lost while linked | 0; 0; 0 | 233; 229; 710 |
| of 3,000, lost across a cut | 0; 0; 0 | 1,759; 1,787; 1,798 |
| of 2,000 records, unequal after the peak | 0; 0; 0 | 1; 1; 0 |
| resident, MiB | 132; 152; 154 | **46; 54; 57** |

With 20,000 records and a phase at 6,000 a second before the peak, two runs of ours sent 60 and 61 bytes an edit. We think that the smaller load trains the dictionary later, and did not check.
A first trial with those settings was too much for OpenLDAP on this disk, which made only half of the edits during the cut. So the table's runs are smaller.

## One server

It has one core, 50,000 records and 64 clients, which have two other cores.

| | ours | Valkey | etcd |
| --- | --- | --- | --- |
| reads a second | 33,210; 25,642; 29,507 | 55,262; 82,037; 77,517 | 4,374; 3,544; 3,403 |
| µs a read | 30; 39; 34 | 13; 12; 11 | 210; 281; 274 |
| synced saves a second | 14,461; 9,863; 9,037 | 22,248; 42,560; 24,166 | 7,102; 9,329; 5,339 |
| µs a save | 68; 98; 102 | 23; 17; 22 | 102; 81; 116 |
| a lone client's save, median ms | 1.4; 0.68; 1.2 | 0.81; 0.42; 0.72 | 1.1; 0.60; 1.1 |
| resident, MiB | 218; 201; 189 | 27; 28; 27 | 130; 152; 125 |

Valkey's saves used only half to three quarters of its core, so these rates flatter us. By processor time a save costs us three to six times as much.

## KeyDB

An earlier run of this driver had KeyDB 6.3.4's active replicas beside **release 3.0**, on another busy machine, with 20,000 records. These are its medians of three.

| | release 3.0 | KeyDB |
| --- | --- | --- |
| peak edits a second | 11,100 | **17,800** |
| µs an edit at each replica, at the peak | 66 | **25** |
| bytes to each peer for an edit | 54 | 401 |
| of 3,000 additions, lost while linked; across a cut | 0; 0 | 90; 913 |
| resident, MiB | 188 | **41** |

Nothing here suggests that 4.0 has closed the gap in processor time or memory.
