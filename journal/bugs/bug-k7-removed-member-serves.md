# K7: A removed member served deleted records to revoked tokens

2027-01-05. Fixed. Found by an independent review of the known defects and failing seeds in release 1.0.

**How it showed.** A closed depot's machine was left on. It went on answering with a record that had since been deleted, to a token that had since been revoked.

**Cause.** Only writes asked whether the member had been removed.

**Fix.** Once it knows, it refuses reads, scans, the feed, watches and backups with `member_removed`, and ends its open watches. `--accept-stale-data` lets the operator export its copy.

**Tests.** `TestARemovedMemberServesNoRecordsUnlessTheOperatorAcceptsStaleOnes` and `TestAWatchEndsOnceItsMemberKnowsThatItIsRemoved`.
`TestARemovedMemberThatStillHoldsWritesIsDrainedWhenTheOperatorSays` read from a removed member, to show that it had been sent nothing. It now asks that member's replica.

**Cost.** A removed member answers no reads.
