# Ops2: A salvage took a sound folder of release 1.1 for a fork

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the operator's tools.

**How it showed.** The unsent edits of a 1.1 folder were only listed, as those of a resumed machine. After the import a removed part was back, and a counter lacked its increment.

**Cause.** A folder's own origin is doubted unless a hash shows that the cluster's head leads to the folder's. A conversion keeps only each origin's last hash.

**Fix.** The salvage looks for the hash in the old log, or in `before-2.0` if the folder has been converted.

**Test.** `TestASalvageEntersTheUnsentEditsOfRelease1`.

**Cost.** One more pass over the old log.

**What else was tried or weighed.** Filling the store's table of hashes during the conversion would not help a folder that release 2.0 has converted already.

**What it left.** [Ops2b](bug-ops2b-format-1-taken-for-a-fork.md).
