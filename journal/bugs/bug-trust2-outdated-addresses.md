# Trust2: A member that cannot be called could never be refilled once its first peers had moved

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

An empty disk knows only the addresses in its identity, which nothing brought up to date. If all of those had changed or gone, and the member was behind NAT, it waited for ever.

Running `depot member add` again for a member now rewrites that list, and keeps its keys. The runbook says when. `cmd/depot/testdata/relist.txtar` shows it. It costs nothing.
