# Holes8: A survey outlived a run of release 1.0, which keeps no removals

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** In a test of [pieced copies](bug-holes4-late-good-copy.md). A member with a surveyed hole went back to release 1.0, and came forward again. Once the upgrade was finalized, a pieced copy had a replaced value, with no loss declared.

**The cause.** The survey was at the end of the hole's note, which release 1.0 carries along unread. But that release drops the removals that are kept in a hole, and keeps no new ones, so the survey was no longer true.

**The fix.** The survey has a field of its own in the manifest, which release 1.0 drops with its first change to the store. A member's own hole is then surveyed again, and a sender's counts only for what came before it.
`TestAPiecedCopyUndoesNoRemovalThatRelease1DidNotKeep` shows it. It costs nothing.
