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
