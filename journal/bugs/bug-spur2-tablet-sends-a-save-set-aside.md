# Spur2: A tablet sent a save that it had set aside

2027-01-09. Fixed. Found by a model that looked for a twin of Last5.

**How it showed.** In a test with a mock home. Once that no longer doubted a save that had been set aside, as after a restore, the tablet sent its writes (B10).

**Cause.** A push left out the writes only just after the home had doubted them.

**Fix.** A save that has been set aside is always sent without its writes.

**Test.** `TestATabletNeverSendsTheWritesOfASaveThatItHasSetAside`.

**Cost.** One more read for each push, and one for each operation of a stream that has a save set aside.
