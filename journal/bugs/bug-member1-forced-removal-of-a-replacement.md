# Member1: A forced removal also removed the replacement of the same name

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes in the area of networks and membership.

**How it showed.** At a cut-off member that still listed the stolen Derby, `depot member remove derby --force` removed the new Derby too, for good and without a word. Its 20 confirmed writes were stranded.

**Cause.** The fix of [Tool4](bug-tool4-forced-removal-of-a-namesake.md) removed the listed member, and then the one whose identity was in the folder.

**Fix.** The command first finds whom the name can mean, in the list and in the folder. If there are several, it changes nothing, exits with 2, and gives each `NAME@ID`. Otherwise it removes that one, by its ID. `NAME@ID` also finds a member that only the folder knows.

**Test.** `cmd/depot/testdata/removed_namesake.txtar`.

**Cost.** An ambiguous name takes a second command. The audit log names the member as `NAME@ID`. Where the list and the folder agree on the replacement, the bare name means the replacement, as in 2.0.

**Rejected.** Going by the folder whenever the listed namesake has been removed. An operator who repeats the thief's removal at a member that has heard of it, but not of the replacement, would still remove the replacement.
