# Memory3: Watches, the feed and conditional writes read outside the limits

2027-01-06. Fixed.

**How it showed.** Found by an independent review of the promises about memory and tokens. At a member with `--memory 128MiB`, which may take 256:

- 64 watches that resumed from before some batches of 6 MB took it to 379 MiB.
- 256 conditional writes of one document of 850 counters took it to 359 MiB.
- A page of the feed that had eight short notes, and was charged 1,360 bytes, held 16 MiB. A page can have 10,000.

**Cause.** Each watch read its own copy of a large log entry. A watch or a precondition merged a document without counting as a read. The feed's values and authors pointed into the log entries that they came from.

**Fix.** Watches read the log four at a time, and four reads at a time merge a document of over 1 KiB. The feed copies what it lists.

**Tests.** `TestOnlyAFewWatchesReadTheLogAtOnce`, `TestOnlyAFewReadsMergeADocumentAtOnce`, `TestAPageOfTheFeedKeepsNothingOfTheEditsThatItPassesOver`.

**Cost.** Those reads use four cores at most, and a live watch may wait for its turn behind ones that read the disk.
