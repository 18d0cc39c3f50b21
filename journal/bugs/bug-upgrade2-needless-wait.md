# Upgrade2: An upgrade takes a sound folder for an old one

2027-01-05. Replaced by [one format](../one-format.md). Found by the promise check.

**How it showed.** `depot-lab check --upgrade --seed 186040666`, from the program of release 1.0, fails `syncing`. A member ran 1.1, went back to 1.0, had a copy of its folder restored, and caught up.
At its next upgrade it said that another data folder had been served, and refused over 600 calls in six seconds, until it had heard from every member that had not expired. That breaks D32. No answer was wrong.

**The cause.** The file `served-*` names the folder that release 1.1 served last. Release 1.0 does not keep it, so it goes on naming the folder that was replaced.

**Why it cannot be fixed.** Release 1.1 serves folder A. The member goes back, and release 1.0 serves folder B. In one history the upgrade comes next. In another, B is first moved aside, release 1.0 serves A again, which takes writes,
and then B is put back and served once more. Release 1.0 leaves no trace of those writes outside A, which is gone. So the upgrade finds the same note and the same B in both, whatever release 1.1 had put in the note, and however right the clocks are.
In the second, B is an old folder that must wait, as it does now. So it waits in the first. An operator who knows which it is can delete `served-*` while the member runs release 1.0.

**What was tried** on 2027-01-06, on real processes. The times of the folder, of its parent and of the note can show that B was made in place after the note, and that nothing has been moved since, which rules out the second history.
A start that trusted such a folder no longer waited. But it then takes release 1.0's word that B has caught up. With B a copy of a founding folder, which [release 1.0 serves at once](bug-trust5-founding-folder-of-release-1.md), the upgraded member was ready without its own write,
where it now waits. That trades a wait for a wrong answer, so it was dropped.

**The test** is `TestAFolderThatRelease1PutInPlaceAndServedLastIsNotTakenForAnOldOne`, which is expected to fail.
