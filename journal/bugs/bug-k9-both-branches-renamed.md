# K9: Replicas differ when both branches of a fork are renamed

2027-01-05. Fixed. Found by an independent review of the known defects and failing seeds in release 1.0.

Members that have not heard of a rename can find the same fork again, and rename the other branch. The old origin is then in no clock. A removal by a carried context was looked at
only once its old dot was covered, so it waited for ever, while replicas that had met it under the old name hid the value. That also made
`TestACarriedContextRemovesWhatItSawThoughItMeetsTheOtherBranchFirst` fail in most runs on two cores.

A removal is now due when its dot is covered under any name that a known fork may have given it (`Forks.Names`), and its mark says which it meant (`marks.find`). It stays pending, once, under the name that it was given.
So it no longer matters which branch is renamed, or how many, and a rename no longer copies the pending removals.

Choosing the branch by its digest would also make all meetings agree. But half the time that would have every member but one stop, rewrite its records and drop its log, and it would not cure [C11](bug-c11-removals-across-a-fork.md).

`TestACarriedContextRemovesWhatItSawThoughBothBranchesAreRenamed` shows it. It costs nothing until there is a fork.
