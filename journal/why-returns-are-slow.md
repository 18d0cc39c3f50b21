# Find what slowed the returns of sixty real members

2027-01-08. In force. Nothing was changed, and the targets are still missed.

**The problem.** [Sixty real members](sixty-members-for-version-2.md) were current 38, 55 and 193 s after absences of 20, 90 and 300 s, against 10, 30 and 100. Offline edits took 20 to 36 s to be everywhere, against 10.

## The roofline

A member that takes in *r* edits a second, while the others make 25,000, needs 25,000 / (*r* − 25,000) of its absence. So the targets need *r* = 100,000.

| limit | edits a second | after 20; 90; 300 s |
| --- | --- | --- |
| 100 Mbit/s, at the 79 bytes that an edit took | 158,000 | 3.8; 17; 56 s |
| a whole core, at about 8.5 µs an edit, as in the worst long return | 118,000 | 5.4; 24; 81 s |
| the 55% of a core that that member had | 65,000 | 13; 56; 188 s |

## Where the time went

These come from those runs' logs, and their readings of each second.

- **No timer, back-off or window was the limit of the worst returns.** The phase `catching_up` took 54 of the 55 s, and 192 of the 193. That last core was 0 to 3% idle.
  The member had 48 to 64% of it. The lab's load and tunnel, which shared it, and the host had the rest.
- Another member, which took about 120 s, was 5 to 14% idle for most of that, so its senders were a limit too.
- At half the rate, members reached 128,000 and 143,000 edits a second, which is 81 and 90 Mbit/s, with two thirds of a core.
- **After a kill an edit cost 12 to 20 µs,** over a third of it in the kernel. Fresh memory, a cold cache and the calls that had queued are our guesses. It was not profiled.
- **Offline edits took what [their pace](backlogs-once.md) allows.** Three members were cut off together, each making ten times Hollin's mean at the full rate. That is 187,000 and 375,000 edits, or 17 and 34 s at 11,000 a second.
  For its first seven seconds a returning member sent 41 to 107 Mbit/s of them, and took in only about 25,000 edits a second.

So a member with a core of its own should meet the two longer targets. That is arithmetic. To show it, the next run on real machines must give the load and the tunnel other cores.

## A faster pace for backlogs lost

    depot-lab simulate --members 140 --away 0 --skew 1 --edit-bytes 80 --warmup 2s --duration 28s --sample 100 --cut 3 --together 3 --cut-for 6s --backlog 294s --tune BacklogRateMax=15000

| the model, seeds 1; 2; 3 | pace | offline edits everywhere, s | p99 of live edits, ms |
| --- | --- | --- | --- |
| 60 members, 12,500 edits a second | 11,000 | 16.3; 14.3; 16.6 | 2,473; 1,091; 1,399 |
| | 15,000 | 13.8; 13.5; 13.0 | 1,394; 295; 460 |
| | 32,000 | 11.4; 13.1; 11.9 | 1,691; 526; 438 |
| 140 members, 25,000 edits a second | 11,000 | 22.5; 18.3; 16.3 | 9,808; 356; 411 |
| | 15,000 | 22.4; 16.9; 14.7 | 10,333; 487; 1,363 |

No pace meets 10 s, and at the full rate a faster one delays live edits, so it stays. Trees of three or four links at 24,000 a second gave 12.3 and 13.4 s, once each.
Two things in that table are not traced. In its first row 12 to 14% of edits came twice, which may also be the real run's tail. With seed 1 of 140, p99 was 188 ms at all but six members.

## What failed

`bench catch-up` on four cores starved its stand-ins and its proxy, and the returning member was nine tenths idle. Its profile was flat, and the parking was under 5% of it.
