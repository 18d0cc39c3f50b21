# Find the end of a cut sooner on a thin line

2027-01-08. In force, but for the spreading of calls.

**The problem.** In `depot-lab bench thin --flap 10s`, a depot's own edits took up to 6.6 s to be everywhere, against 5. With `--packets` they took longer still. The backlog alone needs 4.1 s of the line.

## The causes, from a trace of its frames

1. A cut silences all links at once, so all the calls were repeated in step, and found its end up to a second late.
2. Both ends of every link then shook hands, at 3 kB each way, and half of those links were thrown away.
3. When the line first turned out thin, its links were reset, and so each peer became suspect. Only the outlet's window ever grew out. After a cut the next outlet began at 1 KiB a round trip. The lab's proxy hides this.

| the longest wait | through the proxy | with `--packets`, on a busy machine |
| --- | --- | --- |
| before | 5.5 to 5.7 s; 6.6 on a busy machine | not run |
| calls are spread over a round, and an old one ends when its peer's succeeds | 5.2 to 5.4 s | 7.3 to 8.7 s; 12.9 with the lab starved |
| peers that became suspect together are cleared together | not run | 5.6 to 6.9 s |

Each range is of three runs. [An earlier try](copy-at-line-speed.md#a-flapping-thin-line-still-misses-5-s) spread only the repeats of a connect, which the proxy takes at once.

**The spreading was taken back.** It is the commit "replication: spread the calls that replace silent links over a round". When links return one by one, `TestTheBacklogsOfMembersThatWereAwayTogetherComeAtAPace` fails:
a group's backlog comes in 0.8 rounds, and so not at its pace. Real links can return so too. That has [since been cured](review-of-the-lobby-watches-and-plane.md), and the spreading has not been tried again. The third change has not been timed without the second.

**It missed even so.** In a run of 5.1 s, the first link was up after 0.2 s, and its first edit left at 0.45. Eleven more handshakes took 0.25 s of the line.
The next step would be to hold back all other links until the backlog has left. That was not built. It would matter more among 600 members, whose links are more and open with more bytes.
