# Merge8: The upgrade's restart forgot that the feed was being read

2027-01-09. Fixed. Found by an independent tester, a model, which was trying to break this round's fixes.

**How it showed.** [View2](bug-view2-restart-forgets-readers.md) showed once more, at the first start on a folder of 2.0.

**Cause.** Its first fix kept a file while the feed was read, and 2.0 leaves none.

**Fix.** The file now says that nobody reads the feed, so its absence is the safe case. A read then removes a file, which a full disk allows.

**Test.** This bug's scene in `TestEachFixedBugStaysFixed`.

**Cost.** A member keeps its stable log for a minute after an upgrade or a restore.
