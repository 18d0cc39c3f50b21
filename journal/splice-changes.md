# Fold changes from bytes to bytes, and leave the unusual to the parsed merge

2027-01-10. In force.

**The problem.** Runs of ten minutes hide what compaction costs once documents have aged. In a profile of `TestSteadyEdits` with 12 to 24 patches each, folding was a third of the flushes' and compactions' time, apart from making files.
Parsing made a string for each cut, path and author, and merging copied lists of pointers. A document also gains a running sum for each origin that increments it, so that cost grows for days.

**The choice.** `causal.Splicer` copies a key's changes into one buffer, and merges lists of offsets into that. It declines a ban, a sum that was made again, a very large change and anything malformed.
It is a second statement of the merge, which we accept since it must give the very same bytes. A property test and a fuzzer demand that, and the four mutations of the rules that it restates now break both.

`go test ./internal/storage/merge -run - -bench Fold` folds four patches into a document. Both programs shared one core of a crowded machine.

| the document has had | its bytes | processor ns, parsed | spliced | allocations, parsed |
| --- | --- | --- | --- | --- |
| 1 patch | 84 | 2,909 | 1,823 | 5 |
| 50 | 730 | 8,970 | 3,807 | 11 |
| 1,000 | 2,827 | 43,946 | 14,439 | 103 |

Splicing allocates nothing. Reads and scans fold through it too.
In a whole store it gains less, since a fold also waits for memory: in three rounds of `TestSteadyEdits` an edit went from 5.12 µs to 4.72, from 3.25 to 3.23, and from 3.59 to 3.28.

## What went wrong

The first version gave a wrong answer, and it reached the main branch. Its reader marks a failure by moving its end, and the last check compared with the old end. So a number of nine bytes, which it means to decline, lost its top byte: a counter at 2^55 or more read low.
A race test and an edges' story showed it within minutes. The property test had drawn only small amounts, the one large example took ten bytes, and the fuzzer had not yet been run. With small seeds it finds the fault in a second. Every field is now tested at every length.

## Not built

| | why |
| --- | --- |
| Making the parsed merge share its input's memory | The kernel may not import `unsafe`, and its lists would still hold pointers. |
| Folding in a table's coded form, with no words put back | It would be a third statement of the merge, inside the tables. |
| Copying a count's bytes when the one before it is unchanged | It would about halve the last row. Most of that row is sums that are never trimmed, which is the thing to change. |
