# The console tries a typed word wherever that is cheap

2027-01-08. In force.

**The problem.** The console's one box took a prefix of keys. A supervisor who typed `stopped` or `800123` got "No records".

| option | why not |
| --- | --- |
| a box for the query's JSON | a supervisor does not know the paths |
| only a form of field, comparison and value | kept, but it needs the field's name, and cannot find a number that is only in the key |
| a full-text index at the member | every edit would pay for it |
| **try the word at the start of each kind's keys, and in each index's first field** | chosen |

Only the form and the last were built. The kinds are found by a scan that skips past each. Its samples also name the fields that have no index, and one that shows the word is searched at once, by a bounded scan.
At first a word that began any key was only listed as a prefix, so `fitter/` would have hidden the status `fit`. Now only a text with a slash is.

**Figures.** 799,733 documents with uneven keys, and an index of a counter. The member and each client shared two cores of a busy machine. Each cell is the worst of three runs, and each answer's size agreed with a scan.

| through | 408 matches | 128,355 matches | their count | 7,321 groups |
| --- | --- | --- | --- | --- |
| `depot query`, and so Go | 43 ms | 4.7 s | 66 ms | 230 ms |
| Python | 13 ms | 4.0 s | 62 ms | 267 ms |
| Node | 83 ms | 5.4 s | 64 ms | 246 ms |

In one run, the console showed its table 209 ms after Enter.
