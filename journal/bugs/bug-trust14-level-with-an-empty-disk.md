# Trust14: An empty disk said that it was level with all the rest

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the operator's tools, on real processes. Two new depots reached only each other. Each said `is level with all the rest`, on which the runbook calls the override harmless. One then gave 404 for every record, and took a revoked token.

**Cause.** Any fresh report that the disk covered made it level, even that of a member which was waiting too.

**Fix.** It says so only once a whole member vouches for it. Founders were excepted, which was [wrong too](bug-trust18-level-with-a-founding-folder.md).

**Test.** `TestAnEmptyDiskIsNotLevelWithTheRestForBeingAsEmptyAsAnother`.

**Cost.** None.
