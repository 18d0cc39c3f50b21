# Edge7: An edge kept every replaced value of a document

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** At an edge, an often-patched document of 104 kB refused patches, then read `partial`, and took 400 MB of memory.

**Cause.** As for [Core2](bug-core2-dead-parts.md). Also, an edge never collapsed a patch, and seldom stored a large record whole.

**Fix.** The view drops what a cut takes whenever it folds the two, and large changes have their record stored whole in proportion to their size. A pending patch is shrunk as it is loaded. See [dead parts](../dead-parts.md).

**Test.** `TestTheViewDropsTheValuesThatHaveBeenCutFromAPatch`.

**Cost.** A cut patch of over 1 kB may be parsed twice in a read. The outbox keeps each pending patch whole, since it must send that.
