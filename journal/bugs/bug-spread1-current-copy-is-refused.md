# Spread1: A sound member refuses keys whose copy is current

2027-01-08. Fixed. Found by [a review](../review-of-holes-indexes-and-the-engine.md).

**How it shows.** York has edits that have left its log, and whose other holder is away. It then loses a block of old, stable records, which none of those edits touched. Leeds has that block's keys right.
Leeds takes York's edits [with the hole](bug-p8-two-disks-damaged-alike.md), and refuses its 18 keys until the holder returns. A lost table would cost its whole range.

**Cause.** A hole knows only of lulls that came after it was found. So Leeds's copy seems to lack edits, and cannot repair York.

**Cure.** [Block ages](../block-ages.md) are in a table's summary, so they outlast a damaged block. They show that no entry in the range is newer than some flush, and a copy then needs no edit after that flush. Leeds repairs York, and no hole travels.
A newer block that can be read, and only spans the range, does not count. Tables that are set aside now keep their sequence numbers in the manifest. If only some of a member's holes are current, those are repaired by themselves.

**Edits that leave no entry.** A trimmed delete is stable, and so is whatever removed a key in an earlier repair or a state delta. So the copy must cover the watermark too. At first it only needed the stable edits, from the log if need be. Random histories showed that a watermark which covers a delete, but not the put that it removed, then hid that put. An edit of release 1.x may leave no entry while it is unstable, so the copy must have those as well.

**What is left (W30).** If the summary is lost, or the damaged block is as new as the gap, nothing on York's disk says whether the gap changed those keys. Leeds must then refuse them.
Ages are rounded up: a block takes its newest entry's, a compaction can spread that to a neighbour, and an edit has its flush's.

**Tests.** `TestASoundMemberRefusesNoKeyWhoseCopyIsCurrent`, `TestACopyFromBeforeAGapRepairsOnlyTheBlocksThatTheGapLeftAlone` and `TestNoEditOfAHolesKeyIsSaidToBeElsewhere`.
