# Holes2: Edits that a hole had lost counted as held

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A depot had the only good copy of some of its edits. A hub had lost them with a block, and a third member had taken the hub's hole. `unsent_edits` was 0, which is when the runbook lets a disk go.
A retry of such a write was told `Depot-Copies: 2`, and a removed member with the only good copy of a range said that its disk might go.

**The cause.** All three compared clocks, and a damaged member's clock covers what it cannot read. Since [holes travel](bug-s8-a-hole-holds-back-edits.md), one bad block could make every member such a false witness.

**The fix.** A report says whether its author has lost records, and then counts as no copy. A damaged neighbour's answer says which edits it may have lost, so it still counts for later writes.
A damaged member does not tell a removed one that it owes nothing. `TestEditsThatCameWithAHoleCountAsNoCopy`, `TestADamagedDiskCountsAsACopyOnlyOfWhatItCannotHaveLost` and `TestARemovedMemberIsNotToldByADamagedOneThatItsDiskMayGo` show it.

**What it costs.** It needs format 2. While every other member is damaged, `unsent_edits` counts all of a member's edits. A damaged member that is no neighbour counts for no `Depot-Copies`, and a drain waits while over half of the others are such.
A removed member says that it may owe edits for as long as the last member that it called is damaged.
