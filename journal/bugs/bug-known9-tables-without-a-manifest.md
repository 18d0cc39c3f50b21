# Known9: Whole tables were written off with their manifests

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of known issues.

**How it showed.** With one bit flipped in each manifest, 2,401 of 3,000 writes were neither shown nor listed, and the runbook said to delete the tables that held them.

**Cause.** A salvage read a store only through its manifest, and never read one that had been set aside.

**Fix.** A salvage reads `damaged-store-*` too. If a store cannot be opened, it reads the tables one by one, as remnants: each version that the cluster lacks is listed.

**Test.** `TestASalvageListsWhatOnlyAStoreWithNoManifestHas`.

**Cost.** The clock and the tables' order were only in the manifests. So those writes are listed and not entered, and the list may have a value that was replaced.

**What else was tried or weighed.** Keeping the clock in each table would let them be entered, but changes the tables' format.
