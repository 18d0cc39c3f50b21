# Upgrade1: Some bugs remain until an upgrade is finalized

2027-01-05. Replaced by [one format](../one-format.md).

Some fixes send or store what release 1.0 would misread: a hash of each batch, a report's word that its member is damaged, a revocation with no record.
So they take effect only once format 2 is in use, and until then a cluster has those bugs as it did under 1.0.

They cannot be fixed sooner. A member of release 1.0 does not keep or send what they need, and until the finalization any member may be one, or go back to being one. To refuse such a cluster would stop every depot, and cure nothing.
The way across is `depot cluster finalize`.

`TestTheFixesThatNeedFormat2HoldBeforeTheUpgradeIsFinalized` plays a story of each in format 1, and is expected to fail. Forks2 has no story there.

**A patch that was made ahead.** Found by an independent tester of carried contexts, on real processes, on 2027-01-06. A cut-off depot took a patch with a carried context, and another over that.
A third depot took a delete with the context of the second, and showed the value from before both until they came. The first patch's line ends at itself, and format 1 cannot say so of an ancestor, which then passes for a first value.
`TestADeleteLeavesNoValueFromBeforeAnAncestorThatWasMadeAhead` shows it, and passes in format 2.

*Tried, and not kept:* to mark a version of format 1 as truncated whenever its parent is. That cures this story, but the flag cannot say which ancestor it stands for, passes to every later version, and is also set on a stable value that has dropped its line.
A depot that lacked just one plain overwrite of such a value then refused a carried context with 428, and so did one that had the first patch. Both take it now, and show the right answer.
