# C17: A holder of the start of a renamed branch keeps it under both names

2027-01-05. Fixed. Found by an independent review of causality in release 1.0.

If the two lives' batches ended at different counters, no step was found to differ, and the fork's witness became the renamer's last edit. A member with only the start of that branch had not been through the witness,
so it kept the old name and took the new one too. Writes were shown twice, and deleted ones again.

A batch now counts as parted if it ends inside one of the peer's, or reaches the counter at which the fork was proved. So the witness is the branch's first batch wherever the peer has its trails.

`TestTheHolderOfTheStartOfABranchRenamesItToo` shows it. It costs nothing.
