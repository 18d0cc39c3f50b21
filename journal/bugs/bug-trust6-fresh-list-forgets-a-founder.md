# Trust6: A fresh member list made a member forget a removed founder

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

Founders are named only in identities, and [a list that is brought up to date](bug-trust2-outdated-addresses.md) leaves out those that have been removed. That brought back the effects of O11: the founder's versions were by `member-2`.

Adding a member again now records them first, as adding a new one does. `cmd/depot/testdata/relist_removed.txtar` shows it. It costs nothing.
