# Resumed1c: A state delta joined two branches while a keeper in reach went unasked

2027-01-10. Fixed. It was part of [Resumed1b](bug-resumed1b-state-delta-between-non-keepers.md). A model that read that entry's argument found that it does not cover this.

**How it showed.** In a test of nine members. Two lives of a machine reached two members that are not its keepers. One took a state delta from the other, though a keeper was linked to that. Their clocks were then equal, and their records differed (B8).

**Cause.** The keepers were asked only if the end that was ahead should have had the hashes itself.

**Fix.** They are also asked about up to eight other heads that are not stable. The state delta is refused if one shows a fork. It goes on if they are silent.

**Not chosen.** Asking about every head is up to 1,800 calls among 600 members, and a relayed question is a new connection at each hop.

**Cost.** Among over eight members, a state delta may begin with 24 more questions, and three rounds later if a keeper is silent. With the random schedules forced to eleven members, those that were played made 2,044 such polls, and all converged within their bound.

**Test.** `TestAKeeperInReachIsAskedThoughNeitherEndKeepsTheHashes`.

**Still open.** Resumed1b has the heads past the eighth, which are most of them after an absence from a large cluster under load.
