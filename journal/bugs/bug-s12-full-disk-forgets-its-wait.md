# S12: A member on a full disk forgot that it must not answer

2027-01-05. Fixed. Found by an independent review of storage in release 1.0.

A member with no byte free learned that its disk was old, or that it had expired, and could not save that. After a restart with no link it showed deleted records.

When that save fails, the member now removes its marker, which needs no room. A start that finds no marker takes the disk for an old one, in release 1.0 too. A new marker is made as soon as the state has been saved.
The simulated disk used to identify files that did not exist, and no longer does.

`TestAFullDiskRemembersThatItsMemberMustNotAnswer` and `TestADiskThatWasFullWhileItWaitedIsTrustedOnceItHasCaughtUp` show it.

**Cost.** An expired member that restarts in this state waits for every other, as an old disk does, and not just for its resync.
A disk that takes no change at all, not even a removal, can remember nothing. A member that starts on one does not answer. If it is writable again by the next start, it is like [an image](bug-p14-disk-with-no-trace.md).
