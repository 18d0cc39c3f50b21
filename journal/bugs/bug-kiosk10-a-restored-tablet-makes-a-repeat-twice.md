# Kiosk10: A tablet from a backup makes a keyed save twice

2027-01-10. Open. Found by an independent tester, a model. Release 2.0 has it too.

**How it shows.** A browser's profile is restored from before a keyed draw of 4. The tablet catches up, the page repeats the save, and it counts as 8 (G29, D26).

**Cause.** A store reads the members' list of keys only once in its life.

**What failed.** A commit with a receipt for a save that the store did not know made it read the rest of that list first. That cured this case, but `TestSevenTabletsInOneBrowserAllSend` then failed: a tablet did not get the others' saves.
Stores that share a token see such receipts all the time. By reading, the request needs a connection that the browser's pulls hold, and a pull is ended to make room.

No such cure covers a repeat before the tablet has pulled, since a restored store is the same as one that was only closed. Only the home could tell: see [Kiosk4b](bug-kiosk4b-a-push-that-outlives-its-page.md).

**To avoid it.** After a restore, wait for `flush()`, and delete the store. The new one reads the list.

**Test.** `TestATabletFromABackupMakesARepeatOnce` is expected to fail.
