# Disks12: a member says that it is syncing when its disk fails a read

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** Now and then, in seed 51 of `TestSchedulesOfFalteringDisks`. A request got `syncing` from a member that had nothing to catch up with.

**Cause.** A request looked for a failed read, and then waited for the start to hear from its neighbours. If a read failed meanwhile, it found only that the member was not ready.

**Fix.** It asks why after the wait.

**Test.** `TestARequestThatWaitsOutAStartIsToldOfAReadThatFailsMeanwhile`. **Cost:** none.
