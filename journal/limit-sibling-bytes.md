# Limit the bytes in a key's siblings

2027-01-04. In force. The turns for large keys were replaced by [streamed records](wide-records.md).

**The problem.** [Earlier floods](admission.md#floods) took a member to over twice its `--memory`. We ran them again, and
added floods on one key. Those were far worse: 64 writes of 1 MiB with no context, and then 200 readers, took a member
with a budget of 128 MiB past 4 GB, where we killed it. The API charges for an answer only once it has the record, and by
then every read in progress holds several copies.

## What was chosen

- **A local write may not grow a key's siblings past a 64th of `--memory`,** or 8 MiB if that is more. It gets
  `too_many_siblings`, whose remedy is the same. Counting only writes that add a sibling would not do: a client could add
  a thousand empty ones, and then replace each with a megabyte.
- **Reads of a key that was last found over 2 MiB take turns.** The limit alone is not enough: see the last table.

A 16th of the budget was tried first, on Pebble. At 1 GiB, scans of such a key, and reads of it just after a restart,
still passed 4 GB: neither knows the size beforehand. A narrow gate on all reads was turned down without a trial, since
reads from a cold disk need to overlap.

## Figures

One member on one core, and the clients on another, for 10 s, one run each, on a machine shared with other work. Values are
1 MiB of random bytes, and a batch is eight of 1 MB. A refused client waits 1 s. Peak resident memory, in MiB:

| clients | `eff62ef`, 128 MiB | `fd89715`, 128 MiB | `fd89715`, 32 MiB | `fd89715`, 1 GiB |
| --- | --- | --- | --- | --- |
| 500, puts to new keys | 312, 326 (two runs) | 161 | 97 | 1,040 |
| 100, batches to new keys | 296, 264 (two runs) | 202 | 163 | 1,040 |
| 100, batches to the same keys | 373 | 151 | 167 | 1,040 |
| 500, puts to one key | 648 | 157 | 108 | 1,040 |
| 500, puts to 20 keys | | 230 | 141 | 1,040 |
| 200, reads of a key that was sent 64 values | **over 4 GB** | 156 | 99 | 647 |
| the same, just after a restart | | 157 | 148 | 574 |
| 200, scans over that key | | 154 | 216 | 1,725 |

On `fd89715` every answer was 200, 409 or 503, and a 1 MiB write just after each flood succeeded. On `6b06264`, with
huge pages, the same floods gave 155 to 234 at 128 MiB (batches to new keys were the worst), and 947 to 1,659 at 1 GiB.

The gain in the first two rows is the new store's, which came between the two commits. With Pebble, much of the excess was
glibc's malloc keeping what had been freed: `MALLOC_ARENA_MAX=1` and `MALLOC_MMAP_THRESHOLD_=262144` took the first row to
192. Our guess had been Go's garbage.

`fd89715` with the turns taken out, and 200 clients:

| | 128 MiB | 1 GiB |
| --- | --- | --- |
| reads of that key | 1,164 | **over 4 GB** |
| puts to one key | 297 | |

**Still missed.** A flood takes a member with a budget of 32 MiB to nearly seven times that, since the API's limits stop
shrinking at 128 MiB. Other members' edits can take a key past the limit. First reads of many large keys at once take no turns,
which we did not measure. Since `f20d2d7` only one scan runs at a time for each eight of the largest records that `--memory` holds: eight at 1 GiB, and two at 128 MiB.
The last row was not run again.
