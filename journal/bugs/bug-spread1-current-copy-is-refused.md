# Spread1: A sound member refuses keys whose copy is current

2027-01-08. Open. Found by [a review](../review-of-holes-indexes-and-the-engine.md).

**How it shows.** York has edits that have left its log, and whose other holder is away. It then loses a block of old, stable records, which none of those edits touched. Leeds has that block's keys right.
Leeds takes York's edits [with the hole](bug-p8-two-disks-damaged-alike.md), and refuses its 18 keys until the holder returns. A lost table would cost its whole range.

**Cause.** A hole knows only of lulls that came after it was found. So Leeds's copy seems to lack edits, and cannot repair York.

**The likely cure.** [Block ages](../block-ages.md) could show that no entry in the range is newer than a flush which the copy covers. Leeds would then repair York, and no hole would travel.

**Why it is not built yet.** A trimmed delete, and a key that an earlier repair removed, leave no entry to have an age. A cure that missed either would bring back deleted records, where this bug only refuses them.
It does nothing for a table whose summary is lost.

**Test.** `TestASoundMemberRefusesNoKeyWhoseCopyIsCurrent` is expected to fail. It first checks that every record comes back.
