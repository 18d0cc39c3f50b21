# Forks5: A search of the trails ended before the install that had asked for it

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

A state delta notes that it will leave gaps in the trails, and is then installed. A search that began in between found no gap, and settled the note, so those trails were never fetched.
A resumed machine's writes could then not be compared. It showed in one run in 25 of `TestRecoveryWaitsForTheTrailsThatTellTwoLivesApart`, once that demanded that the lives be told apart.

Listing the gaps now waits for the write lock, which an install holds. `TestASearchOfTheTrailsWaitsForTheInstallThatOwesIt` shows it. It costs nothing.
