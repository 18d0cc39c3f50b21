# Ask for huge pages under the heap

2027-01-04. In force.

In this entry, `rate` was a benchmark of 16 one-core members that shared 25,000 edits a second.

**The problem.** A busy member's profile was flat, and everything in it slower than in a benchmark, which suggested misses in address translation.
Where the kernel gives huge pages only on request, Go's heap has none. So a member with 256 MiB or more now asks for them at its
start, for up to 2 GiB of addresses (`6939c60`). In four alternated runs of `rate`, the mean member used 58.1 to 59.2% of its core at
`5677361`, and 54.2 to 56.3% with a first form of the change. That form made one allocation of the whole budget, which a small machine
could refuse; the form that stayed gave 54.8 to 56.3%. An idle member grows by 2 MiB, and a busy one's peak did not change.
The trick leans on how Go reuses addresses, so a test checks that it still works.
