# Transfers15: A call that was cut during its meeting was not made again for 60 rounds

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A member that could only call out was cut off while it sent a long question, and its peer restarted meanwhile. It had no link 20 rounds after the network had healed.

**Cause.** Since [Transfers10](bug-transfers10-long-meetings.md) a call lasts until its link is up. A meeting does not read while it writes, and a write that is blocked bears 60 rounds.

**Fix.** Once no byte of a meeting has arrived at either end for ten rounds, another call may begin beside it.

**Test.** `TestACallThatIsCutDuringItsMeetingIsMadeAgainInTime`.

**Cost.** Such a cut still takes up to ten of the 20 rounds. A meeting that is only that slow gets a rival, and each rival must stand still as long before there is another.
