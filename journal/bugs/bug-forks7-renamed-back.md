# Forks7: A branch that was renamed twice got its old name back

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

A branch's new name was its old one with the bits of its first digest flipped. A machine that was resumed twice, where the trails could not place the second fork, renamed from that same batch again, which flipped them back.
The two forks then led to each other. The last life's writes were lost, or the member renamed and restarted for ever, as in 5 of 90 random schedules with trails of a few edits.

In format 2 the old name is hashed first. `TestABranchThatIsRenamedTwiceFromOneBatchDoesNotGetItsOldNameBack` shows it. A branch of format 1 keeps the old rule, since release 1.0 must come to the same name. It costs nothing.
