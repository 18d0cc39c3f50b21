# Upgrade2: An upgrade takes a sound folder for an old one

2027-01-05. Open.

**How it showed.** `depot-lab check --upgrade --seed 186040666`, from the program of release 1.0, fails `syncing`. A member ran 1.1, went back to 1.0, had a copy of its folder restored, and caught up.
At its next upgrade it said that another data folder had been served, and refused over 600 calls in six seconds, until it had heard from every member that had not expired. That breaks D32. No answer was wrong.

**The cause.** The file `served-*` names the folder that release 1.1 served last. Release 1.0 does not keep it, so it goes on naming the folder that was replaced.

**What was tried.** No fix yet. The start cannot tell this from a folder that was moved aside and put back, but for the order of the two runs. The birth time of the folder's marker, against the time of the note,
might show that, but a wrong wall clock would then let an old folder answer, which is worse than the wait.

**The test** is `TestAFolderThatRelease1PutInPlaceAndServedLastIsNotTakenForAnOldOne`, which is expected to fail.
