# Tablet3: An outbox that had filled the quota never emptied

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of tablets.

**How it showed.** Every member had all the saves, but the tablet called them pending for ever, pulled nothing, and refused saves.

**Cause.** Operations left the outbox only in a transaction that also put records and the head. The browser refuses any transaction with a put once the quota is reached.

**Fix.** A transaction puts the head only if that has changed. When a pull meets `disk_full`, `shed.ts` asks the parent what is stable, and deletes that with no put. The next pull brings the head up to date and compares. The overlay shows the shed operations until then, and a record that looks like its overlay takes its place unstaged, so that the comparison does not fill the store again.

**Test.** `shed` and `shed-all` in `TestATabletTellsTheTruth`.

**Cost.** Each transaction of a pull looks up one key for each stream. A full tablet still waits until every member has its saves, since no others may be deleted.

**Other ways.** A row of ballast was not built: the changes that come before a receipt have no bound, so they could use up any reserve.
