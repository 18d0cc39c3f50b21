# Buffer1b: A cut-off depot's count, in a file that names no increments, is doubled

2027-01-09. Open. Found by the model that fixed [Buffer1](bug-buffer1-old-export-after-a-cut.md). It is what [Lead5c](bug-lead5c-export-of-a-cut-off-depot.md) leaves, and release 2.0 does the same.

**How it showed.** In a test. A cut-off depot added 10 to a counter. A file with that total, as 2.0 exports it, was imported at a member of the majority. The count became 20 once the link healed (D54, D26).

**Cause.** A number that is set adds to the increments that it had not seen, and the file does not say that it includes them.

**Why no rule of merging cures it.** Take a second history: the file is a stocktake of 10, and the cut-off depot adds another 10 meanwhile. Every site gets the same calls and the same file, and the right count is 20. So no rule of merging is right for both.
An import could refuse all numbers until it had heard from every member and edge. Among hundreds of sites one is always away, so that refusal would not end by itself.

**What failed.** A trial refused every number that names no increments, until a flag said that it includes no site's unsent ones. This bug's test then passed, and 21 of the importer's 48 failed, since plain JSON and CSV files have numbers. Every such import would carry the flag by habit, and the count would be doubled as before. It was not kept.

**Test.** `TestAnOldExportOfACutOffDepotDoublesNoCounter` is expected to fail.

**An idea that cures a part.** The doubling is silent only if the field had no value at the importing site. If it had one, the import already makes a conflict. So an origin that increments a field with no value could also write a base of 0. Equal bases do not conflict, and an imported 10 would: the field would show 10 and 20, for a person to settle.
That needs the new level, and changes R22, since such an increment would make a version. It also turns every first `set` that races a first increment into a conflict.

[A model](../paths/base-of-zero.py) played all 6,760 histories of one field with up to two edits before the cut, three at the cut-off depot and two at the importing one. Each edit is an increment, a set or a delete. The counts are of histories, and say nothing of how often each occurs.

| rule | doubled in silence | new conflicts with no import |
| --- | --- | --- |
| Today's | 476 | 0 |
| A base of 0 | 96 | 814 |
| A base of 0 that only an imported number meets | 96 | 0 |

So the idea fails as it stood, since it breaks the rule that a set and a concurrent increment add up. The third rule mends that. In all 96 that are left, the importing site had deleted the field during the cut. The cut-off depot then adds to a value that it has, and writes no base.

It was not built. It needs two new kinds of part, which members, edges and tablets must all merge alike, and edges of 3.0 would show other totals. Each first increment would also make a version, and so wait for others (R3). The bug would stay open for the 96.
