# Time the calls of each client

2027-01-08. In force.

**The method.** One script for each of Go, Python and JavaScript made 31 kinds of call to a one-core member on loopback: values of 200 bytes to 1 MiB, documents with 3,600 fields, an array of 20,000 objects
or 600 kB of text, batches, scans, queries, the feed and watches. Twenty commands were timed too. A figure is the best of three or more on a busy machine, where a difference of a third means little.
Deletes, indexes and the operator's calls were not timed through the clients.

A small read took 0.1 to 0.6 ms and a small write 0.6 to 3. A command takes 20 ms to start. These were the worst gaps.

| ms | before | after | the cause |
| --- | --- | --- | --- |
| Go: update one field beside the array | 400 | 141 | every value was parsed in a search for `$inc` |
| Python: the same | 377 | 98 | untouched fields were copied, and written three times |
| Python: append to that array | 932 | 583 | |
| Go: scan 10,000 values | 292 | 192 | gzip on loopback; each sibling was decoded twice |
| Python: the same | 283 | 143 | gzip on loopback |
| JavaScript: list 10,000 keys | 182 | 33 | pages of 100 |
| `depot export` of 50,000 values | 1,144 | 740 | as Go's scan |

**Left.** JavaScript takes 250 ms for that update, and Node asks for gzip even on loopback. A read of a 2 kB document spends 25 µs on merging it, though it has one patch.
Importing documents that are already there costs the command 270 µs each.
