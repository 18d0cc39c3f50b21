# Measure edit-to-everywhere from outside, by watches

2027-01-04. In force.

**The problem.** The headline is the time until the *last* of 600 replicas shows an edit, and a run that loses an edit
must have no figure. The measuring must not take the members' word, must fit beside 600 of them on one machine, and must
also work across 600 machines that share only a command line.

All figures here are single runs on a 32-core virtual machine that other work kept busy.

## Seeing an edit arrive

Each member is watched for one key prefix. Wagon numbers start with five base-4 digits, so a prefix can take a quarter,
a sixteenth and so on of the keys. With decimal digits the only choices at 1,000 edits/s would have been 10 or 100 a second.
Polling was not built: at 600 members it costs far more, and blurs the time. Special probe keys were not either: they
would miss the hot records and deletes.

**A wrong guess:** that a watch costs a member next to nothing. 100 members at 300 edits/s used 7.7% of a core each while
about one edit a second was watched, and 13.0% at 75 a second; p99 was 302 and 306 ms. The likely reason is R5: a relayed edit
is synced lazily unless someone reads it, and a watcher reads it at once. The large runs now watch 16 edits a second.

## Proving that nothing was lost

Shipping every edit of a 600-machine run would take hundreds of kilobytes a machine. A hash of "written, less replaced"
does not work, because two depots often replace the same value. Instead each depot reads back its own keys and reports one
flag for each write, and the names of the values that it replaced. A synthetic result of the standard size was 52,628 bytes
as one compressed stream, and 47,358 with each byte of each column compressed apart.

## The links

The proxy polls its sockets on a tick, a few hundred to a goroutine, rather than waking for each write. With 2,000
connections each echoing a byte, a 60 ms round trip took 65.2 ms on average with a 1 ms tick and 64.2 ms with a 2 ms tick,
the test's own ends included. So it is 2 ms.

**What failed.** The first run of 600 members used up the lab's 20,000 descriptors before all had started, 32 at a time.
They now start together, so that none goes looking for strangers while it waits for its neighbours. The next two ran out
under load. In the one that was traced, the CPU was saturated and the members' calls went from 2,497 to 12,143 in a few
seconds. The proxy now refuses calls that it cannot hold, and the figures say when it did.

## Filling the replicas

Records are written as tables and ingested before a founder's first start: 4 million took 9.0 s on one core, and 531 MB.

## The method in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

**Records** are JSON of about 250 bytes, which zstd shrinks about 3.6:1. Each value follows from the seed, its key
and the name of the write that made it, and holds that name, so any reader can check it. The first records are
written straight into each founder's store, as if made long ago. With `--values random` the name is followed by random bytes, and with
`--values FILE` by the fields of a line drawn from a file of JSON objects. Use a file of many megabytes, or a compressor will find the repeats.

**An edit** is a GET and then a PUT or DELETE with that context, through the Go client with its default sessions
and idempotency keys. 90% update, 5% create and 5% delete; a tenth of the updates go to 1,000 hot records. Depots'
shares are log-normal, and the busiest has ten times the median's (`--skew`). Edits fall due at random, whether or
not earlier ones were answered, and every time counts from then: `save` includes the read.

With `--documents` (for `seed` and `field`, `--values documents`) the same records are documents, and an update is a PATCH of two or three fields: the write's name and others
at random. One in ten also increments a counter. A read must show all that each write which it names had written. `storm --documents` has every member increment one counter, and checks the total.

**Edit-to-everywhere** is taken from outside, by a watch on every member. The watch covers a prefix that holds a
quarter, a sixteenth, and so on down to a 1,024th of the keys, hot ones in proportion: the widest that gets at most
`--sample` edits a second. A watch may merge changes, so an edit also counts as shown once something that replaced
it is. An edit that failed, or that a reachable member never showed, is a *miss*, and sorts as infinitely slow.
Watching is not free, because a member syncs an edit before it shows it. So the runs with hundreds of members follow
only 16 edits a second, and their p99 rests on about 700 edits.

`everywhere_p99_worst_10s` is the highest p99 of any ten seconds. `all_but_six_p99` stops at the last replica but six, so a wide gap between it and `everywhere_p99` points to a few bad machines.

**Reachable.** A member is away while the benchmark has cut it off or killed it, and afterwards until it has stayed
within a second of the others for two readings. In `hollin` it is also away while it is down, syncing or has no
neighbour. Being slow or behind never starts an absence. A member that goes away counts for as long as it was there. Edits made at a depot that is
away are counted apart.

**Back-to-current** is what edit-to-everywhere leaves out, and every run gives it. It counts from the return of a member's link, or the start of its process, until the first of those two readings, so it is good to about a second.
Returns are grouped by the length of the absence, to the nearest 10 s, and the figure is the worst of each group. `offline_edits_everywhere` is how long after its return the last of a member's
followed offline edits was at every reachable replica. Only a sample is followed, so at a quiet depot that may not be the last edit that it made.

**Nothing lost.** Every write is entered in a ledger with the values that it read. At the end all replicas must
have equal clocks and equal digests of their contents. Every acknowledged value must be present, or have been read
by a write that replaced it. No replaced value and no refused write may be present. During the run, no member may
show a value that a write there has replaced.

**Links** go through a TCP proxy at each member's address: 60 ms round trips to within about 2 ms each way, and
100 Mbit/s each way for each member. Loss is a stall of the length that TCP would need; congestion control is not
modelled. A cut is silent, as a real one is, except that a call into it connects and then hears nothing. Bytes include TLS, and leave out TCP and IP headers.
The lab holds two descriptors for each link. If its limit leaves no room for the usual number of neighbours, it says so, and starts the members with fewer.
With more than twelve members to a core it gives them 8 neighbours and a linger of 200 ms, and says so: with their defaults, 600 members overload 32 cores. Such a run does not have the overlay of a real cluster. For that, add `--serve=--neighbours=0 --serve=--linger=0`.
A call waits if the lab has no descriptors for it, and `calls_delayed_by_the_lab` then says how often.

**Real packets.** With `--packets` there is no proxy. The lab delays, queues and drops packets of 1,500 bytes, so the kernel's own TCP and BBR are measured, and bytes include their headers. Every cut is then silent.
It needs root, `/dev/net/tun` and a network namespace of its own:

    sudo unshare --net depot-lab bench hollin --packets

**Compressed size**, in `outage`, is that of keys and values alone under zstd at its fastest. Dots,
contexts and framing count against the system. `outage` counts every byte that the member received from the heal
until it had caught up, against all that it was owed by then. It also prints the edits that the member gained
and received twice, and the bytes that it read, since the first figure includes what a dead link had in flight.

**Costs** are read from `/proc` and `/v1/status` once a second. A one-core member runs one Go thread at a time, on
a core of its own if the machine has two to spare; the run says so if it has not. The core that takes the disk's interrupts goes to the load. Nothing limits the page cache, so
reads are kinder here than on a machine with 4 GiB. `machine_load` is the whole machine's, other programs included.
Hundreds of members also share one disk, and can spend all their time queueing for its fsync. `--dir /dev/shm` takes
the disk out of a run; the figures say where the folders were.
