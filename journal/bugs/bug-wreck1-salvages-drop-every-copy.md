# Wreck1: Salvages of each other's copies dropped them all

2027-01-09. Fixed. Suspected by a model that read the fix of Known16b, and shown by the model that fixed it.

**How it showed.** In a test. Both sides of a cut salvaged one folder by force, and then each salvaged a folder of the other side. After the cut, the value was gone everywhere (D36). No release had this bug.

**Cause.** A copy of a copy bans its source, but the sweep kept whichever double had the first dot. Each side dropped its new copy for an old one that the other side had banned.

**Fix.** A copy lists the copies that it was made from, and the one with most stays. Bans and sweeps then follow one order, whose highest copy nothing removes.

**Not chosen.** Keeping the latest would rest on wall clocks. Not banning the source would bring back a value whose delete had banned no label.

**Test.** `TestSalvagesOfEachOthersCopiesLeaveOne`. `TestChainedSalvagesLeaveOneCopy` plays random chains of lost runs, which lost nothing even before.

**Cost.** About 12 bytes for each source, in the byline's list of hearsay, which release 2.0 reads and ignores. The list holds 64, so longer chains tie.
