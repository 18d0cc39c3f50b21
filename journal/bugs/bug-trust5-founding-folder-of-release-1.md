# Trust5: A copy of a founding folder of release 1.0 answered as an empty store

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

[P14](bug-p14-disk-with-no-trace.md) was noticed by a marker that release 1.0 did not make, so it was not fixed for any cluster that already existed.

A founding folder with no marker is now taken for a copy. `TestAFoundingFolderOfRelease1IsNotTrusted` shows it.

**Cost.** A cluster that release 1.0 founded, and this one starts for the first time, answers only once all its founders have started.
