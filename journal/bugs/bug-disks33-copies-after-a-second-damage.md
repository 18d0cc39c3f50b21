# Disks33: a damaged neighbour's old answer counted in `Depot-Copies`

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A neighbour with one hole said that it held a write. A second hole took that write, and a retry still counted the neighbour, for as long as the link lasted.

**Cause.** A link keeps its last answer. That was dropped when reports first said that the peer was damaged, but reports do not tell of further damage.

**Fix.** A damaged peer's answer counts only for the request during which it came.

**Test.** `TestADamagedDiskNoLongerCountsAsACopyOfWhatASecondDamageTakes`.

**Cost.** One more round trip for such a retry.
