# Works5: The feed lists a salvaged edit again when its original arrives

2027-01-10. Fixed. Found by an independent tester, a model. It is the twin of [Wreck4](bug-wreck4-feed-lists-a-double-salvage-twice.md).

**How it showed.** A folder was salvaged with `--force` while a member that held some of its edits was away. When that member returned, every feed listed those edits a second time, with no gap. A reader counted 21 for 11, and got a put after its own delete (D18). The store was right.

**Cause.** The feed looked for a rival salvage's receipt, but not for the originals of what a salvage had entered.

**Fix.** A receipt names the folders' edits that its member lacked. A feed answers `position_gone` in place of whichever came there second: those edits, or the salvage's batch. One gap takes all the originals that have arrived, so the reader does not scan once for each.

**Not chosen.** Leaving the originals out in silence would lose those whose keys the salvage only listed.

**Test.** `TestTheFeedListsNoEditAgainWhenItsOriginalFollowsAForcedSalvage`, at a member of each order.

**Cost.** Readers of the feed must scan when such a member returns. Each page of the feed reads the receipts once. A member on release 2.0 still lists both, and so does any member after a salvage that 2.0 made.
