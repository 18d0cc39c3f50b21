# Read files as people save them, and guess nothing

2027-01-08. In force.

**The problem.** Import read only JSON lines in plain UTF-8, and was lenient where that loses data. It dropped other
fields, the first of a repeated name, `key` beside `Key`, and nulls, all with exit code 0. A byte-order mark, UTF-16,
gzip or indented JSON got an error that named the wrong cause. A list of parts, which is a CSV, could not be read at all.

**What was chosen.** One package, `cli/datafile`, serves `import`, `patch` and the list of members. Each decoding is a
library's. Between the file and the parser is a tape, which keeps the bytes of the record in hand. It gives the line
number, the text for `--rejects`, a restart after a broken line, and a bound on a record whose quote is never closed.

| question | chosen | instead of, and why not |
| --- | --- | --- |
| a null field | leave it out, and say how many and where | refusing it: most dumps have nulls, and 1.1 took them |
| any other field | a bad record | a note: the data would still be gone |
| semicolons or tabs | an error that names `--delimiter` | sniffing: such files have decimal commas too, and the user should look |
| a legacy code page | a bad record | a guess, which stores wrong letters for good |
| broken JSON in an array or an indented file | stop | resuming at the next line, which may be an object inside the broken one |
| two rows with one key | the second is a bad record | merging: a wrong `--key` would fill the store with conflicts |

**Finding duplicate keys in bounded memory.** A map of 40 million keys needs gigabytes. Sorting needs a second pass, and
so a copy of a pipe. Neither was built. A hash table in a temporary file takes one read and one write for each row:
3.6 µs, of the 8.1 µs that reading a row takes in all. That is still faster than the member takes rows.

**Figures.** One run each, with rows of six columns. The importer and the member shared two cores of a busy machine.

| file | run | rows a second | importer's peak memory |
| --- | --- | --- | --- |
| 1,000,000 rows | `--dry-run` | 112,000 | 26 MiB |
| 5,000,000 rows, gzipped | `--dry-run` | 117,000 | 26 MiB |
| an array of 1,000,000 smaller objects, on one line | `--dry-run` | 119,000 | 25 MiB |
| 1,000,000 rows | first, under an empty prefix | 44,000 | 33 MiB |
| 200,000 rows | first, under a prefix that has a document | 22,000 | 47 MiB |
| 200,000 rows in key order | second, all skipped | 31,000 | 45 MiB |
| 200,000 rows in numeric order | second, all skipped | 10,000 | 54 MiB |

A first load under an empty prefix looks nothing up, since its keys are unique and the member refuses a patch without a
context that names an existing field. That is the factor of two between the two first runs. The last row reads most
keys one at a time, and a call that read many keys would cure it.

**What was wrong at first.** The JSON decoder took gzip's "unexpected EOF" for its own, and blamed the last record.
A file typed as `id, kind` gave cells that began with a space, in silence.

**What cannot be told apart.** Four things were at first taken in silence.

| what | looks the same as | chosen |
| --- | --- | --- |
| a row of totals | a supplier called Total, whose other cells are numbers | a bad record, and `--keep-totals` |
| a joined file's header with other columns | the row `ID,Indonesia` under `id,name` | the import stops, and `--keep-headers`: see [Clerk3](bugs/bug-clerk3-a-second-header-with-other-columns.md) |
| half of a surrogate pair, which the library reads as U+FFFD | a U+FFFD that the file had. Telling them apart needs a second decoder | with `--key`, both are bad records, since a character is lost either way. An export must come back whole, so there it is a note |
| a CSV that was cut in its last cell | one that was saved with no last line break, as RFC 4180 allows | a note. Refusing it would refuse whole files |

Nothing shows that a plain file was cut between rows, or that a row under another word than "Total" holds totals. Dates are stored as they are written.
