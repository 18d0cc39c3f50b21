# Transfers10: An old disk with many own edits got no link

2027-01-05. Fixed. Found by the promise check.

**How it showed.** In `depot-lab check --link-mbit 10`, a member whose disk had been rolled back had no link for 479 rounds. It was sending its neighbours all that its line would carry.

**Cause.** A new link begins with a meeting, in which an old disk has the peer judge each batch of the origin that went on without it: over 100 KB there. A call counted as over before its meeting, so both ends
began another each round, and each slowed the rest. And the asker heard nothing while its question was on the line, so one that took five rounds to cross was thrown away. Release 1.0 also calls again each round.

**Fix.** A call lasts until its link is up. A member pings while a question is arriving. With that member's folder on 2 Mbit/s, all seven links were up within 5 s, for 1.8 MB, where they had taken over 15 s and 7.9 MB.

**Test.** `TestAnOldDiskWithManyOwnEditsGetsALinkOnASlowLine` fails without either half.

**Cost.** A call that is cut during its meeting is made again after five rounds, or [ten if a write is blocked](bug-transfers15-cut-meeting.md), and not in the next round. A neighbour that still runs release 1.0 goes on calling each round.
