# Transfers14: A backlog does not leave on a very slow line behind a proxy

2027-01-06. Open. Release 2.0 called it [a limit](../one-outlet.md). Most of it is fixed. Found in the work that followed [Transfers6](bug-transfers6-very-slow-line.md). Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** As Transfers6 did, if a TCP proxy stands between a member and its slow line, or the member does not run on Linux.

**Cause.** Windows and turns go by what the kernel says is unacknowledged. A proxy acknowledges at once, and other systems are not asked. So the queue grew longer than the silence that a link bears.

**Fix.** The queue stays, and the link bears it: the patience of [Transfers7](bug-transfers7-too-slow-for-a-handshake.md) goes by what arrives, and asks the kernel nothing.
A line may be quick for a handshake and too slow for what follows. So a young connection that falls silent is read to its end, and if the rest comes bit by bit its peer is slow.

| 17 real members, one behind a proxy | before | after |
| --- | --- | --- |
| 64 kbit/s, 256 KiB | not after 600 s | 190 s |
| 32 kbit/s, 128 KiB | not run | 576 s; in another run, not after 700 s |

**Tests.** `TestABacklogLeavesADepotOnAVerySlowLineBehindAProxy` and `TestWritesCrossALineWhateverMakesItSlow`.

**Cost.** That of Transfers7, and one more socket for each peer while its remains are read.

**What is left.** A proxy that takes in more than its line carries in 300 rounds still silences the links. `TestABacklogLeavesPastADeepProxyWithRoundsOfASecond` is expected to fail. On 2027-01-09 its 256 KiB had not spread after 2,750 rounds.
No rate is enough behind every proxy. Behind an independent tester's, which buffers deeply, 256 KiB had not reached eight neighbours after 520 rounds at 64 kbit/s. That was not traced: the simulator's proxy delivers it in under 200.
Windows could go by acknowledgements from the peer itself. That was not built: it is a new frame, and a sender would have to read while it writes, which only a link does.

**What to do.** Let the member's own TCP cross the line, by forwarding its port, or give every member a longer `--gossip-interval`.
