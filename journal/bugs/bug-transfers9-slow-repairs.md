# Transfers9: Damage was never repaired over a slow line, or from a slow disk

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A damaged value of 512 KiB stayed refused for good on 64 kbit/s. So did any damaged key, for as long as writes went on, if the peers' syncs took seven rounds.

**Cause.** A part had 20 rounds, and cannot be smaller than one version. A peer gave up after two rounds on the sync that its answer needs, and was silent meanwhile. So was a relay, which had only the five rounds of a connection's silence.

**Fix.** When the smallest part times out, the next is given twice as long, and so is an answer about trails. A peer waits for its log by what its last slow sync took, and pings meanwhile. A relay pings until it has the answer.

**Tests.** `TestALargeValueIsRepairedOverASlowLine` and `TestDamageIsRepairedFromABusyPeerWithASlowDisk`. The second also has rounds of 100 ms, in which such syncs were not counted as slow, so a peer now waits for two seconds at least.
`TestTrailsAreFetchedOverASlowLine` and `TestALossIsAcceptedThoughARelayedAnswerIsSlow` show the rest.

**Cost.** The attempts that time out come first: the value took 191 s, where one copy needs 66. A peer whose disk hangs after one slow sync holds its asker for twice that sync's time.
