# Thaw1: An edit that replaced a write of one life removes the other life's

2027-01-09. Fixed. Found by a model that [narrowed the schedules' excuse](../narrow-excuses.md) for Resumed2b. Seed 177 of the rejoined branches then lost a write in 4 plays of 20.

**How it showed.** Both lives of a resumed machine gave one dot to one key. Leeds held the first, and replaced that write. A member that held neither life linked with both sides at once.
It took Leeds's edit from one side and the second life from the other, so the edit removed the second life's write, there and wherever it spread. The fork was found, but the salvage neither entered nor listed the write (B4, B19).

**Cause.** An edit names what it removes by dot. Its hash vouches only for its own origin, and the two ends of a link compare their other heads a round later.

**Tried.** Both were built, and both pass the test.

| candidate | why it was not kept |
| --- | --- |
| Before an edit drops another origin's unstable version, read the record, and refuse the edit as a fork if the stamps differ | A patch that takes only some fields carries no stamp, and two lives can share one. Applying such an edit took 17 to 20 µs against 11 to 12, on a busy core, and the read is under the write lock. While a member is away, that is most edits |
| Have a salvage take the suspect edits from a folder's log, even if its store has them | It listed a value that a third member had deleted, with no `may_be_deleted`, which takes only a fork and no race. The log may also have dropped the write |

An exact cure needs a hash beside each dot that an edit names, which is a new format, and [has been given up once](../trails-and-marks.md#removing-the-right-version).

**Fix, 2027-01-10.** An edit can cross in two ways, and [each now leaves the write where a salvage finds it](../escrow.md#edits-that-cross). Over a link with a gap, both ends keep an escrow first. In the moments before a fork is found, the log has both the write and its remover, and is kept.
The second candidate above failed because it listed every suspect write in a log. This lists only one whose remover both sides hold, or cites a suspect head, and says `may_be_deleted` unless the stamps prove it unseen.

**What stays.** A write that is dropped whole goes into an escrow as the fork is found. One that a patch has only cut is still in a log alone, which may pass its limit before the salvage (W9).

**Tests.** `TestAnEditThatReplacedAWriteOfOneLifeLeavesTheOthersWrite`, for values and patches and with either side kept, and `TestABacklogThatCrossesAnUnjudgedLinkLosesNoWriteOfTheOtherLife`. The schedules no longer excuse this.
