# C7: Edit recovery discards a resumed machine's writes

2027-01-05. Fixed. Found by an independent review of causality in release 1.0.

A resumed machine took writes while cut off, and its log was then set aside. It caught up with its first life's edits, which covered the same dots, so recovery took every write for one that it had, and deleted the files.

Recovery now compares each batch's mark with what has come under its dot, and under any name that a rename gave it (`replica.Salvage`). A batch of another branch comes back as a copy under that branch's new name or,
if nobody has renamed it, under the origin's *twin*, which is the same in every pass. Removals look there too, and counters get the corrections that a rename would make.

`TestRecoveryKeepsTheWritesOfAResumedMachine` and `TestACounterIsExactThoughRecoveryBringsBackTheOtherLifesIncrements` show it.

It costs a look at the trails for each own batch in such a log. If a member that is out of reach holds the same branch, its writes show twice once that member is back, since the twin is not the name that a rename would choose.
A patch whose offsets had to be renamed gets a new hash, so a context from before leaves its fields as conflicts.
