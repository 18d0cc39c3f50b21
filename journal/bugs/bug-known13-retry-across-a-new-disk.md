# Known13: A retry counted twice across a new disk

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the known limits.

**How it showed.** A cut-off member took an increment, and was then restored from a backup. The client's retry was made again, and a salvage of the old folder brought the first too.

**Cause.** Retries were doubted only when an own edit came back from a peer with no record. Here none did.

**Fix.** The end of the wait of an empty, restored, copied or rolled-back disk puts retries in doubt for eleven minutes of running time. That is saved in `standing.json`, in the same write that ends the wait. A new member that no peer has heard answer is exempt.

**Test.** `TestARetryIsNotMadeAgainOnADiskThatReplacedTheOneWhichMadeIt`.

**Cost.** For that time, an unknown key that is not marked as a first attempt gets `outcome_unknown`, even if the folder had only been moved.

**What is left.** A founder's unused folder that is installed a second time looks like its first start. It doubts retries only if one of its edits had spread.

**Not chosen.** The store's own note of doubt is durable only after a flush, so a crash could keep the end of the wait and lose the doubt.

**Fixed since.** [Known13b](bug-known13b-retry-on-a-founding-folder.md).
