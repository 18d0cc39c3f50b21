# O8: A folder that was moved aside and back was trusted

2027-01-05. Fixed. Found by an independent review of the operator's procedures in release 1.0.

The runbook moves `data` aside and refills the member. If the old folder was moved back, its marker came with it, so the member answered from it while cut off.

An empty file beside the folder now names the one that this member last served, by the inode and birth time of its [owner file](bug-o4-another-clusters-folder.md). Any other is an old disk. A number would have needed a clock to keep it rising across
a lost disk. The folder's own change time was rejected, since `chown` changes that too.

`TestAFolderThatIsMovedAsideAndBackIsOldIfAnotherWasServedMeanwhile` shows it. It costs one empty file, and needs the member to be able to write beside its `data/`, as the package and the image let it.
If the member's whole folder goes back, with that file in it, it is [an image](bug-p14-disk-with-no-trace.md).

Release 1.0 does not keep that file up to date. So a member that goes back to it, and changes its data folder there, waits once more when it is upgraded again, since nothing says which folder was the later.
`depot-lab check --binary` of release 1.0, with `--newer`, can count that wait against the promise about `syncing`.
