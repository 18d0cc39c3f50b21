# Trust18: A copy of a founding folder said that it was level with all the rest

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the fix of [Trust14](bug-trust14-level-with-an-empty-disk.md), on real processes. Two founders were rebuilt from their founding folders while the whole member was away.
Each said `is level with all the rest`. After the override, which the runbook calls reasonable on those words, one gave 404 for its own confirmed write.

**Cause.** That fix excepted founders that have never begun, but a copy of a founding folder cannot know that it is one.

**Fix.** Without the word of a whole member it says that it `cannot tell whether the cluster has begun`. The runbook allows the override on that only for a cluster that is new.

**Test.** `TestAFoundingFolderIsNotLevelWithTheRestForBeingAsEmptyAsAnother`.

**Cost.** None.
