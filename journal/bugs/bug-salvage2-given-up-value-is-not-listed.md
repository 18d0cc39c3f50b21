# Salvage2: A value that was given up is not listed, though a folder can read it

2027-01-08. Fixed.

Found by `depot-lab record --faults all --seed 23420182 --duration 3m`, as `loss-not-listed` (D36, B19), twice in one run.

**How it shows.** One edge writes a field, and a second edge reads it. A member gives up that document, and the edges' receipts with it.
The second edge's write to the field is made after that. The salvage then lists the rest of the first write, and leaves out that field.

**Cause.** With no receipt, the first edge's write may yet be made again, so the second write bans its label. A salvage applied the cluster's bans to every folder's versions, even in a range that had been given up.
In both recorded cases a client had read the value and overwritten it. A member's value that the same write had overwritten was listed, since nothing banned it.

**A worse case had the same cause.** A folder from after the give-up covers the lost versions and lacks them, so it seemed to have removed them.
If it was salvaged together with a folder from before, none of those values was listed. No recorded run showed this.

Both are older than [salvage in one step](../salvage-in-one-step.md), and repair has no part in either.

**The fix.** In a range that was given up, only the folders that have not given the key up since can take a version off the list. No format changed, and neither did the judge.

| option | why not |
| --- | --- |
| let the judge excuse a value that a later write has replaced | D36 promises all that any folder can read, and W3 already says that the list may have a replaced value |
| count no other folder's removals there | The list would undo deletes that a folder knows of |

**Tests.** `TestAGivenUpValueIsListedThoughALaterWriteHasBannedIt` and `TestAFolderFromAfterAGiveUpTakesNothingOffTheListOfOneFromBefore`. Each failed first.
