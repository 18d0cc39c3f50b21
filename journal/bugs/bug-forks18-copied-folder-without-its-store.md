# Forks18: A copied folder kept its edits in doubt if its store was lost too

2027-01-06. Fixed.

Found by an independent tester of forks, on real processes.

**How it showed.** An image was put back and its marker deleted, after which the runbook says that nothing is kept in doubt. Its store could not be opened, and it said `edits_in_doubt`.

**Cause.** Only a meeting knew that a copy explains what a disk lacks. Edit recovery did not, and the damage took the place of that reason in the node state.
It cannot go by the meeting's rule, for which a lost store is an explanation too: the log beside that may be a resumed machine's.

**Fix.** The node state keeps the own edits that a folder had when it was found to be a copy, and recovery doubts none of those. `TestAnImageWhoseMarkerIsDeletedKeepsNothingInDoubtThoughItsStoreIsLost` shows it.

**What it costs.** Two more fields in the node state, which release 1.0 ignores. A resumed machine whose folder is copied before it meets a peer is taken for an old disk past the trails, now with or without its store.
