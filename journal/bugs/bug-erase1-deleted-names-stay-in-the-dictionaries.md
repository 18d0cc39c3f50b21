# Erase1: Deleted names stayed in the compression dictionaries

2027-01-10. Fixed. Found by a tester of release 3.0, a model.

**How it showed.** After 30,000 exams were deleted and trimmed, about half of their 40 inspectors' names were in plain text at every member, at a new one, and in a new backup.

**Cause.** A dictionary is made of phrases from its sample, and was never replaced or removed.

**Fix.** [Dictionaries are renewed](../renewing-dictionaries.md), and each member drops the old ones once it has recoded its store.

**Test.** This bug's scene in `TestEachFixedBugStaysFixed`, and `TestADeletedNameLeavesTheDictionariesOfEveryMemberAndBackup`, which also decodes what is compressed.
