# Clients6: Export writes more siblings than an import takes

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** Depots that are cut off from each other can together give one key more than 1,024 siblings, or 16 MiB of them, and one field as many values. Export wrote them all and said nothing. An import at a member with the same settings left some out.

**Cause.** That of [O15](bug-o15-export-that-import-refuses.md), but these limits are each member's own, and export did not know them.

**Fix.** The status gives them, and export refuses by name what is past those of its own member. For a member of release 1.0 it takes the defaults. The lines are still written, so an export to standard output can be imported whole where the limits are larger.
An import at a member with smaller limits names what it leaves out, as before. Letting it pass them would let one member grow a key without bound.

**Test.** `TestEverySiblingThatExportWritesCanBeImported`. Its source had no status, and so no limits. It now has a real member's, and tries each limit from both sides.

**Cost.** No file appears until such a conflict has been resolved.
