# P14: An old disk answers while it is cut off

2027-01-05. Withdrawn: what could be cured [has been](#what-was-cured-on-2027-01-08), and the rest is a limit. Found by the promise check of release 1.0.

A member that was rebuilt from its founding folder answered as an empty store, and one whose disk image was put back answered with old records.

**The copy is fixed,** but for one case below. `depot cluster init` now leaves a marker, so a copy of that folder is noticed, and waits for every other member. Installing a founder is such a copy too, so founders that are all waiting, and hold
nothing that another lacks, begin together. `TestACopyOfAFoundingFolderCatchesUpBeforeItAnswers`, `TestFoundersThatAreAllInstalledFromCopiesBeginByThemselves` and
`TestACopyOfAFoundingFolderDoesNotBeginAClusterThatHasRecords` show it. The cost is that an installed founder answers nobody until all the founders have started. A sole one waits [twelve rounds](bug-trust4-slow-call-to-a-rebuilt-founder.md), and trims nothing for one retention or until
the cluster grows. A founding folder that release 1.0 made has no marker, and is [always taken for a copy](bug-trust5-founding-folder-of-release-1.md).

**The image cannot be.** Take two histories. In one, a cut-off depot loses power and restarts. In the other, an image is taken at that same moment, the depot goes on with its link up, and later it is cut off and the image
is put back. At the start both have the same bytes in the same inodes, and hear nothing. The clock cannot tell them apart, since the power may have been off for just as long. So a program does the same in both. It must answer in the first, which
is the purpose of the system, so it answers in the second. Only a counter that is outside the image, as in a TPM, or a client's session, could differ; the session is used. A neighbour that the depot cannot call is no help until it calls.

The same argument covers the first start of a cluster. If every founder is rebuilt from its founding folder while all later members are out of reach, they see just what they saw on the first day. With one founder, that is one machine.
Only the date differs, so the folder now has one, and a copy that is first started over a day later waits for a whole member. `TestAnOutdatedCopyOfAFoundingFolderBeginsNoClusterUntilItIsToldTo` shows it.
A cluster whose founders are all installed that late needs `--accept-stale-data` once. That left a rebuild on the first day, or from a folder of release 1.0, which has no date. But the case needs a later member, and `depot member add` runs on the machine that keeps the founding folders.
So it marks those that have never been served, and one that is marked waits for a whole member, [copy or not](bug-trust10-founding-folder-left-behind.md). `testdata/rebuilt_founder.txtar` shows it. That wait ends, since only a whole member takes an addition.
What is left is a copy that was taken before the cluster grew and kept elsewhere, which is an image like any other. So is the operator's own folder, until it is marked: nothing tells it that a copy has been served.
The only way out of that would be that no cluster whose founders are copied to their machines could begin by itself, as every such cluster must. The guide says to delete the founding `data/` once it has been installed.

**Two ways were built for the operator's own folder** on 2027-01-06, tried on real processes, and dropped. In the first it waits as a copy does, if there are several founders. That would close the case for them.
But no founder that is served where it was made is then ready before all the others have started, which breaks D32, and any script that starts them in turn and waits for each, as the tutorial's does.
In the second, the folder has a file that no member reads, and waits only if that file's access time shows that something has. An untouched founder was then ready at once, but one whose folder had merely been backed up with `tar` waited as in the first.
It would also miss a copy from a file system that is mounted `noatime`. Neither helps a sole founder, which waits twelve rounds and then answers.

It also covers a disk that only pretended to sync its last writes before a power cut. On any such disk a retry of a lost write is made again, [until a peer has brought that back](bug-logs1-retry-after-a-lost-disk.md).

A disk that lost the end of its log, and also had `log/synced` missing, zeroed or cut short, looked as it could after a power cut. [No power cut now leaves that file so](bug-disks44-torn-witness.md), and the start takes it for damage:
`TestALogThatHasLostItsEndAndItsWitnessIsNotTrusted`. If `log/witnessed` has gone as well, or release 1.0 made the log, the folder is one that release 1.0 can leave after a power cut, and must answer.

## What was cured on 2027-01-08

| case | cure | test |
| --- | --- | --- |
| the log's end, `log/synced` and `log/witnessed` are all lost | The sign is inverted: a new log has `unwitnessed` until its witness is synced. No loss of files can fake that, and it still needs no room | `TestALogThatHasLostItsEndAndEverySignOfItsWitnessIsNotTrusted` |
| the operator's own folder, after a copy has served | It waits as a copy does if the founders are on several machines. Those wait for each other anyway, so the tutorial and its like, which made this way lose before, are spared | `TestAFoundingFolderDoesNotAnswerAfterACopyOfItHasServed` |
| a founding folder of release 1.0 | No date counts as an old date | `TestFoundersThatAreRebuiltFromFoldersWithNoDateBeginNoCluster` |
| an image of the data volume alone | The note beside the folder counts its markers, and so is the counter outside the image. It costs one rename in 60 rounds | `TestAVolumeThatIsRolledBackDoesNotAnswerWhileCutOff` |
| a rebuilt founder told an earlier session that it was lost, and went on answering others | Beginning a cluster forgives no session | the test below |

The cure for the operator's own folder first made every such folder wait (cc4d775c). That was too wide. Founders that are served where they were made, under names or in network namespaces, took 12 s to start, and
for ever if one stayed off. Two of our scripts had to be changed for it, and two outside scenes that release 1.1's guide allows could not be set. So the two ways that had each lost alone are now joined:
the folder waits only if the founders are on several machines **and** its marker's access time does not show that it was never read. `depot cluster init` tries a read, so on `noatime` it waits.
A folder that was merely backed up waits too. A reflink or a snapshot reads nothing, and is a limit. Both scripts are as they were, and `testdata/machine/copied_founder.txtar` shows the wait.

## What cannot be

In each pair the member has the same bytes and the same date, and hears nothing. It must answer in the second history, so it answers in the first.

| it has gone back | it has not |
| --- | --- |
| an image of the whole disk is put back | the power failed as that image was taken |
| a disk pretended to sync a write, and lost power; the write may be retried | the power failed just before that write came |
| every founder is rebuilt on the first day, from copies taken before the cluster grew | the founders are installed for the first time |
| the original folder of a sole founder, or of a cluster on loopback, is served after a copy | the README's first start |

The test that was expected to fail demanded the impossible in these four. `TestADiskThatGoesBackWithNoTraceIsStoppedByASessionOrAPeerAndLosesNoWrite` plays them, and checks what does hold.
