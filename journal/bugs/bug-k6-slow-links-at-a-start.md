# K6: A rolled-back disk on slow links answered before its neighbours had

2027-01-05. Fixed. Found by an independent review of the known defects and failing seeds in release 1.0.

A start waited two seconds for its neighbours. With round trips of 700 ms that ended in the middle of their handshakes, and a disk that had been rolled back showed deleted records with every link up. The other half of K6 is [O6](bug-o6-sole-founders-backup.md).

The two seconds now bound only the reaching of a neighbour. A call that has connected, or a peer's that has finished its handshake, is waited for until it brings a clock or fails. `TestAStartWaitsForNeighboursWhoseCallsHaveConnected` shows it.

**Cost.** A start beside a neighbour that is paused, or a proxy that takes calls and passes nothing on, now answers after five rounds and not two seconds ([Transfers16](bug-transfers16-start-beside-a-silent-neighbour.md)). At the very worst it takes 15 rounds more.
