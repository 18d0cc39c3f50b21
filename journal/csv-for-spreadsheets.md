# Mark the text that a spreadsheet would change, and give a CSV whole

2027-01-10. In force.

Reports end in a spreadsheet, which runs a cell that begins with `=`, `+`, `-` or `@`, and turns `007`, `1E5` and `MAR1` into numbers and dates. Quotes prevent neither.
No spreadsheet was run for this work: the tests hold the files to those rules.

## Text

| option | why not |
| --- | --- |
| **An apostrophe before any text that does not begin with a letter or a slash, or is like a boolean or a date** | Chosen. Some spreadsheets show the apostrophe, on dates too. |
| An apostrophe before formulas only | `007` loses its zeros, and the string `12` could not be told from the number. |
| `="007"` | It is a formula, and every other reader of the file would have to undo it. |
| A workbook, which has types | It needs a large library, and cannot be piped or compared. |

Where spreadsheets split at semicolons, the quotes around `a;=1` are in the middle of a cell, and the formula runs. So such text is written as JSON, with the semicolon escaped.
The file begins with a byte-order mark, or Excel reads it in a legacy code page.

No two values then have one cell, so `depot import` restores types with no flags. It knows the form by its header, `key` and then paths, which without `--key` used to be an error.
Other CSV files are read as before. A column that leads into an array, such as `/list/0`, comes back as an object.

A conflict is one cell with all its sides. A row for each side would count twice in a spreadsheet's sum, and an empty cell would hide it.

## Pages

The API's CSV has every page. With a cursor in a header, `curl > file` would have saved a part in silence, and one page's totals mean nothing. A later page's failure breaks the connection.
The cost is that the member holds all the groups, up to 64 MiB, and sends nothing until it has them.

The command line formats the JSON pages itself, with the same package. It can then export from an edge, and find the columns: the rows wait in a temporary file for that.

## Figures

One member and its client shared three cores of a busy machine, with the disk in memory. Totals are the worst of three runs, and the rest are single runs.

| call | 100 documents | 1,000,000 documents |
| --- | --- | --- |
| sums by group, Python | 6 ms | 0.82 s |
| the same, TypeScript | 70 ms, at its first call | 0.41 s |
| the same as CSV, Python | 3 ms | 0.75 s |
| the same as CSV, `depot query` | 0.18 s | 0.70 s |
| three fields as CSV, HTTP | 56 ms, with curl's start | 18.0 s |
| the same, Python | 4 ms | 17.9 s |
| the same, TypeScript | 9 ms | 14.6 s |
| the same, `depot query` | 0.14 s | 21.8 s |
| `depot export --csv` | 0.09 s | 33.1 s |
| `depot export`, for comparison | 0.09 s | 37.6 s |
| `depot import` of that CSV | | 33.3 s |
| `depot import` of JSON lines, before there were indexes | | 22.1 s |

The member's scan, at 11 to 14 µs of processor time a document, bounds every list. The worst part that was ours was a regular expression for booleans and dates, at a tenth of an export's processor time.
Since those runs it is tried only after a month's name, and a row takes 2.9 to 3.1 µs, where it took 5.6 to 6.2.
