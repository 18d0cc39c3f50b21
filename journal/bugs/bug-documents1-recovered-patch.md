# Documents1: A recovered patch showed beside a value that its writer had deleted

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** The slow model failed about once in 2,000 histories with recovered edits. A client deleted a document, and wrote a field again with the context of that delete. A replica that got the patch as a copy, and not the delete, showed both values.

**The cause.** The patch did not cut the old value, and only waited for the delete. A copy does not wait for an edit that is lost.

**The fix.** A patch whose context came from a patch always cuts its ancestors again. The waiting has gone.

**The test.** `TestARecoveredPatchHidesTheValueThatItsWritersLostDeleteRemoved`.

**The cost.** Such a patch names its paths for up to 16 ancestors, as one with an old context does. If they pass 1 MiB it gets 413, and needs the context of a read.
