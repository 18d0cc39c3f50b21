# Clients6: Export writes more siblings than an import takes

2027-01-05. Open.

**How it shows.** Depots that are cut off from each other can together give one key more than 1,024 siblings, or 16 MiB of them. Export writes them all and says nothing. An import at a member with the same settings names the lines that it has no room for, saves all the others, and exits with 1.

**Cause.** That of [O15](bug-o15-export-that-import-refuses.md), but these limits are each member's own, so export cannot know them.

**Why it is left.** If export refused by the default limits, no file would appear, though it can be imported whole at a member with a larger `--max-siblings` or `--memory`. If import passed the limits, one member could grow a key without bound.

**Test.** `TestEverySiblingThatExportWritesCanBeImported` is expected to fail.
