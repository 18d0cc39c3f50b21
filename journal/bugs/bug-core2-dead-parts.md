# Core2: One client made a small document read wrongly

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of records and contexts.

**How it showed.** After 80 patches by one client, a document of 19 kB read `partial`, without its newest fields. Its counter showed 1 for 101, and a query missed it.

**Cause.** A patch stays while any of its fields lives, and a merge kept and charged for all its parts, the replaced ones too. At 32 MiB it left out the remaining patches.

**Fix.** A merge keeps only live parts, with their numbers, and charges for those alone. See [dead parts](../dead-parts.md).

**Test.** `TestADocumentIsNotChargedForWhatItsPatchesOnceHad`, and `TestLongHistoriesGiveTheSameAnswersWithACollapseAlwaysAndNever`.

**Cost.** A read still parses a placeholder of about seven bytes for each dead part that comes before a live one.
