# Known7: A context dropped its bans past 128 kB

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the known limits.

**How it showed.** A client replaced 3,000 fields at a cut-off member, read there, and replaced them again at a third. That showed 891 of the first values as conflicts.

**Cause.** A context left out the bans that it had no room for, and did not say so.

**Fix.** Past 128 kB a context has a 56-bit hash for each ban's path, with room for every field of a document. A write matches those with the paths of its patch and its document. Beyond that it keeps only which versions the rest choose, and a write over a live part of one of those gets 428. The hashes are ordinary bans at paths that no field has, so release 2.0 ignores them.

**Test.** `TestAContextCarriesTheBansOfEveryFieldOfADocument`, and `TestAContextWithMoreBansThanHashesIsRefusedOnlyOverWhatTheyMayTake`.

**Cost.** Up to 52 kB more in such a context. A write that removes a whole object cannot match the hashes inside it, if its member lacks those fields too. They may then show there between their arrival and the ban's.

**Not chosen.** Putting the banning edits in the context's needs makes a sound member refuse it, and for good if those edits are lost. Widening a ban's scope would remove fields that nobody had replaced.

**Fixed later.** [Known7b](bug-known7b-hashed-bans-in-a-removed-object.md).
