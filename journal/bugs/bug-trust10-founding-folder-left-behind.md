# Trust10: A founding folder answered as an empty store, though it knew that the cluster had grown

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A founder was installed from a copy of its folder, took writes, and the cluster grew. Then the operator's own folder was served in its place. It was ready at once, and said that no key had a value.

**Cause.** `depot member add` had [marked the folder](bug-p14-disk-with-no-trace.md), but only a copy heeded the mark. The original was taken to have no past, though its member had one.

**Fix.** A marked folder waits like any old disk, whether or not it is a copy.

**Tests.** The end of `testdata/rebuilt_founder.txtar`, and `TestAFoundingFolderBeginsNoClusterThatHasGrown`, which replaces one that demanded that the original answer at once.

**Cost.** A founder that really has never run, and is first started in place after a member has been added, waits for every other member.
