# Make an import safe to run again, by reading before writing

2027-01-04. In force.

**The problem.** A put with no context replaces nothing, so importing a line twice makes two siblings. An import of
40 million records will be interrupted sooner or later, and the natural reaction is to run it again.

**Options.** Only the last was built and measured. The others fail on paper.

| option | why not |
| --- | --- |
| an idempotency key for each batch | a replica forgets it after ten minutes |
| a checkpoint file | no use for a pipe, or on another machine; and batches in flight are still in doubt |
| read each key, and write over it | it discards crews' edits that nobody was shown |
| **read, and write only the values that the key lacks** | chosen: the replica itself is the checkpoint |

Reading costs a call for each key, so there are two shortcuts. A replica that is empty at the start is not asked
again. And each chunk first tries one page of a scan, which answers for all its keys if the file is in key order.

**The gap that reading leaves.** A killed run can leave a batch in flight, which lands after the next run has looked.
So a batch is also named by a hash of its lines, and both runs send the same idempotency key. That opened two holes
of its own, both found by thinking it through, and both now tests:

- Two equal siblings of one key made two equal batches, and the second would be taken for a retry. The hash now
  includes the line numbers.
- Import, delete, and import again within ten minutes would be acknowledged and write nothing. Each batch now first asks
  whether its name is taken. Reading a key back afterwards was [a bug](bugs/bug-clients25-import-writes-twice.md).

**Figures.** One run each, of a million generated records, into one member on four cores, on a 32-core machine
whose load average was about 200 from other work. Take the times as rough.

| file | first run | second run, all skipped | the importer's peak memory |
| --- | --- | --- | --- |
| in key order | 11.7 s | 11.9 s | 57 MiB |
| shuffled | 11.3 s | 41.5 s | 63 MiB |

Exporting them took 18.6 s and 17.4 s, in 45 MiB. Ten runs in a row were given a SIGKILL deadline of 0.1 to 5.9 s, and
an eleventh ran to the end: it skipped 439,000 values and wrote 561,000, leaving exactly 1,000,000 and no conflict.
Forty million records have not been run.

**What it does not do.** It cannot tell a record that was deleted since the first run from one that was never
imported. A line that a crew has since overwritten comes back as a sibling, unless `--skip-existing` is given.
