# Latch1: An edge on an old image ignores its only living parent, if a dead one had shown it more

2027-01-10. Open. Found by an independent tester, a model, that was trying to break [Wicket6's fix](bug-wicket6-a-removed-parent-stopped-an-edge.md), which brought it back.

**How it shows.** York died with an edit that only the edge had seen, and was removed. The edge moved to Leeds and wrote, and was then booted from an image of before all that. For 18 s, until it gave York up, it showed a value that it had replaced (B7, B17).

**Cause.** `hearParent` takes it that the edge cannot have moved to a parent that lacks some of its clock. It can, once those edits are lost. [Dusk1b](bug-dusk1b-an-old-image-that-has-restarted.md) is kin.

**What failed.** To heed every parent cures it, and was Wicket6: a removed member then stopped a sound edge for as long as it ran. No cure for both has been built.

**Test.** This bug's scene is expected to fail.
