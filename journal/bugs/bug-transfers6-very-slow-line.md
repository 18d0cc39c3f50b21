# Transfers6: A backlog does not leave on a very slow line with many neighbours

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A real member with 16 neighbours on 64 kbit/s saved 1 MiB, of which one copy needs 131 s. After 840 s it had sent 8.5 MiB, and no other member had the write. In the simulation, small writes did no better.

**Cause.** The line's queue was longer than the 5 s of silence that a link bears, so links were dropped with their bytes still queued. Three things then kept it so. Each new link filled the queue again.
The handshakes alone were more than the line carries, and links that were only late were replaced. And the changes of route that all this caused were each a packet.

**Fix.** No timeout and no frame has changed, and nothing is different until something has been lost.

- A connection to a peer whose last one ended with much unacknowledged has a window, which may be smaller than a packet. It is fitted to keep the queue at half a round.
- A short write there waits for earlier bytes that are late, so that a link's messages merge.
- Handshakes take turns once one has timed out with its bytes on the line.
- A link whose messages have lately queued is not replaced before it times out.

| real members, 16 neighbours, 64 kbit/s | the 1 MiB |
| --- | --- |
| windows and turns | links kept failing; stopped after 300 s |
| and late links are kept, and only the first of several short writes waits | a quarter of the packets were lost; stopped after 590 s |
| and every short write waits for late bytes | 303 s and 320 s |

On that line 128 KiB in small writes took 331 s, since all 16 are sent them, and 512 KiB came inwards in 285 s.

**Tests.** `TestABacklogLeavesADepotOnAVerySlowLine`, `TestSmallWritesLeaveADepotOnAVerySlowLine`, `TestALinkThatHasLatelyQueuedIsNotReplacedForAShortSilence`, and those in `transport/window_test.go`.

**Cost, and what is left.** After a link is lost under load, the first bytes to that peer take some round trips more ([Transfers12](bug-transfers12-windows-on-long-lines.md)). A cut of a link that was queueing is redialled after five rounds, and not three.
The first queue is still thrown away, and small writes still go to every neighbour. The kernel says what is unacknowledged, so a proxy that acknowledges for the peer [hides the line](bug-transfers14-slow-line-behind-a-proxy.md).
32 kbit/s with 16 neighbours was still too slow, until [Transfers7](bug-transfers7-too-slow-for-a-handshake.md) was taken up again.
