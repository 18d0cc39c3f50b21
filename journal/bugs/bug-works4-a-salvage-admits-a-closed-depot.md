# Works4: A salvage admitted a depot that had been closed, and waited for it

2027-01-10. Fixed. Found by an independent tester, a model. Release 2.0 has it too.

**How it showed.** A depot opened and closed after a backup, and every member was restored from that. The salvage of an old folder made it a member again, and waited for it until it was removed by force (D36, B15).

**Cause.** A salvage carries over every admission, and no drained removal, since a drain relies on the disk that took its edits.

**Fix.** A member that the cluster has never heard of, and that the folder knows to have drained, is left out. The folder has its edits, and they are entered as any others.

**Not chosen.** To carry it over as a forced removal would strand whatever else its disk may hold.

**Cost.** The restored cluster does not know of that removal, as it did not before. The runbook says to run again the removals since a backup.

**Test.** `TestASalvageDoesNotAdmitAMemberThatHasComeAndGoneSinceTheBackup`.
