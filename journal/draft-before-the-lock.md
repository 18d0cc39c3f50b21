# Draft a batch's patches before the write lock

2027-01-08. In force.

**The problem.** `depot import` of 2 kB documents ran at 7,800 a second on a member with one core, and at 10,500 with four. The target is 15,000 on one, and three times that on four.
A profile put 33% of the member's work in parsing and merging patches under the write lock. The command itself took longer for each document than the member did.

**The method.** One member alone took 80,000 new documents of 1.9 kB, with 48 fields each. Each of three runs had fresh documents. The machine was shared and busy, so a difference of under 15% means nothing.
An export was compared with the input after every run of `depot import`, and after one run of the last step of the first table.

## The member

Eight connections sent ready-made batches of 500 patches. Each row adds one change to the row above. Figures are documents a second: the median, and the worst in brackets.

| | one core | four cores |
| --- | --- | --- |
| `15eefcbe` | 11,800 [10,100] | 24,500 [19,700] |
| patches are drafted before the lock | 11,300 [11,200] | 29,100 [28,700] |
| up to four zstd coders, where there was one | 11,200 [10,700] | 30,900 [28,500] |
| no tree is built for a new document | 15,500 [13,100] | 42,400 [33,800] |
| a patch with no white space is not compacted | 16,200 [14,100] | 44,300 [42,800] |

The gains of the coders and of not compacting are within the noise.

An early draft takes no lock on its key. It is used only if nothing can have touched the key since, and the origin is the same. Otherwise the patch is drafted again under the lock.
A request with under 4 KiB of patches is drafted under the lock as before, since an early draft needs a copy of the whole clock. That threshold is a guess.

At first only the edits counted against a request's memory. With the threshold at one byte, an existing test found a waiting batch holding 225 KiB, against a bound of 200. A draft is now charged for its record's versions too.

## The command

It fingerprinted every field of every line, to compare those with the member's. The only line of a document that the member lacks now gets none. Its processor time fell from 190 µs a document to 46.

| `depot import`, with every change | one core | four cores |
| --- | --- | --- |
| before | 7,800 [7,700] | 10,500 [9,700] |
| after | 10,800 [10,700] | 29,700 [26,600] |
| target | 15,000 (missed) | 45,000 (missed) |

The member spends 90 µs on an imported document and 61 on a bare one. The command also looks each key up, makes each write conditional, and sends each patch as a quoted string.
Of the 90, a fifth is compression and a fifth is parsing each patch twice. Training a dictionary took an eighth of one short profile.

**What failed.** The first version of this change imported no new document, and reported each as skipped. The check of counters took a line without fingerprints for one that the member had. The import's tests caught it.

## A second pass, which still misses

The input was another: 100,000 documents of 2.0 kB, most of whose text is drawn from 3,000 random words. Three runs each, in turn, on an otherwise idle machine of 32 cores beside two other benchmarks.
The first two rows' exports were compared with the input.

| documents a second: the median, and the worst | before | after | target |
| --- | --- | --- | --- |
| one core | 7,800; 7,700 | 9,400; 8,500 | 15,000 |
| four cores | 20,400; 18,700 | 26,000; 24,500 | 45,000 |
| four cores, with `--key` | 15,600; 15,600 | 23,400; 23,300 | |

The command parses on up to four cores, and stops looking keys up once a thousand have proved new (5% of the member's profile). The member unquotes a patch in place (2%). The later build has other work too.

The dictionary coder is now a third of the member's time, and training 6%. It takes 27 to 31 µs to make 447 bytes of such a document, where zstd takes 4 to make 1,947. Six hundred depots store the result, so it stays.
Encoding in three passes with no branches (`66854890`) gave the same bytes 3 to 17% sooner, and was removed.
The library's two checks of each patch are 9%. We kept the second, since it is all that stands between a caller's mistake and a stored patch that cannot be read.

## A third pass

Each run had 100,000 fresh documents of 2.0 kB and 51 fields, with words drawn from 3,000 new random ones. There were three runs of each commit in turn, on an otherwise idle machine of 32 cores, with the command on other cores.
One more import, on a shared machine, was exported and compared with its input.

| documents a second: the median, and the worst | f43152b8 | after | target |
| --- | --- | --- | --- |
| one core | 9,600; 7,100 | 12,800; 12,300 | 15,000 |
| one core, `--parallel 8` | 10,400; 8,800 | 12,600; 11,800 | |
| four cores | 26,800; 23,300 | 34,000; 33,000 | 45,000 |
| four cores, `--parallel 8` | 34,700; 27,600 | 45,000; 44,900 | |

**Both targets are still missed with the default flags.** Four batches in flight leave some of four cores idle. The default stays at four, since eight were not tried beside crews or over a thin line.

| change | its gain, on a shared machine |
| --- | --- |
| the matcher's three lookups are spelled out | a document is encoded in 38 µs, and not 45, at the median of five |
| training counts pairs, and does not sort them | 0.22 s, and not 0.34 |
| a patch is checked once | about 5% of the member's time, by the profile; not timed alone |

The second check still guards against a caller's mistake. It is skipped only for the very bytes that `Op.SetPatch` returned.

These lost, and were not committed. A chained hash table inside each phrase's odds, in place of the one table of pairs, took 40 µs against 38. With that, matching 64 phrases before coding any took 46.

## A fourth pass

Each run had 100,000 fresh documents of 2.0 kB and 51 fields, on an otherwise idle machine of 32 cores, with the command on other cores. Two imports on a shared machine were exported, and compared with their input.

| documents a second, at bc29089e | | target |
| --- | --- | --- |
| one core | 16,600; 17,700; 16,600 | 15,000 |
| four cores | 42,100; 54,600; 41,300 | 45,000 (missed) |

These documents are not the third pass's, so the gain is from a shared machine: one core took 6.1 to 8.1 s, where it had taken 8.0 to 11.7. We did not find why one run on four cores was so quick.

| change | its gain, on a shared machine |
| --- | --- |
| A flat patch is checked without making its paths, and repeated names are found by their hashes. The old filter was quadratic for names such as `field_07`. | checking fell from 13% of the member's profile to 4% |
| A document's first patch is not parsed again, if it has no operator, context or schema. | drafting fell from 9% to 2% |
| A batch is encoded in one buffer, and a condition on an absent record merges nothing. | about 2% each, by the profile; not timed alone |
| Eight batches of 512 KiB are in flight, and not four of 1 MiB. Eight of the old size would time out on a line of 2 Mbit/s. | the member used 2.4 to 2.5 of three cores, and not 2.3. A crew's p99 was 6 to 7 ms beside four batches or eight |
| A long call's slice is a quarter of a millisecond for each core, up to one. **This came after the runs above.** | 11 to 14% more on four cores that the command shared, in three pairs. On three cores a crew's p99 rose from 7 to 9 ms to 9 or 10 |

The dictionary's coder is now over a third of the member's time. Two more tries at it gave the same bytes, and were not committed.
Matching four quarters of a text at once, with no branches, took 39 µs against 38. A cuckoo table of pairs and a coder with no branches took 26 µs against 29 to 33, but a third longer for a short value.
