# Ask for fewer frames as soon as edits wait

2027-01-10. In force. **It has not yet run on 600 real members.**

**The problem.** Among [600 members](where-the-time-goes-with-packed-links.md), the last to show an edit were those whose hosts took 20 to 60% of their cores. They spent as much of their own time as healthy members did.
In profiles of 15 of them, reading links and delivering needed only 15% of a core. Sending took 9% of the member's time, and the network's tunnel took up to 19% of the core, mostly for each frame.

Such a member was spared little, and late:

- It shed its relaying only once the mean of four rounds showed a full core, and 8% of its messages waited. That halved its frames.
- Its frames were 125 ms apart only while its messages waited for over 250 ms. As soon as that had helped, it ended.
- Once it had shed, its neighbours had little to acknowledge, and so sent it a message only once a second. It timed its queue by those.
- If its readers were stuck behind a stalled disk, it read no message, and so told nobody.

## The design

At each tick, which is 25 ms at a busy member, it takes the *wait* that most of its links have. That is the delay of a link's last message, or the time for which its reader has been away from the socket.

| the wait | what follows |
| --- | --- |
| over 23 ms, with a quarter of the core in use | It asks for a linger of twice the wait, up to 125 ms, and sends as seldom. That fades by half in four rounds. |
| over 35 ms, with 65% in use | It is overloaded too, so its neighbours route round it, unless a third of them are overloaded. |
| over 250 ms | It is saturated, as before. |

A longer linger only lowers the work at both ends, so it needs no brake when all are short. Neighbours of an overloaded member send it a message four times a round. The running share of late messages, and its three thresholds, are gone.
[Background work gives way](work-in-lulls.md) by itself. We first tied that to the wait too, and dropped it for lulls.

## What it gains

**Real processes.** One member has 30% of a core, and the feeder now keeps to the linger that it is asked for, and leaves an overloaded relay. The old program had a feeder that did the same by its rules. They ran in turn.
This machine's own host took a further 10 to 25%, and more from the old program in all three pairs. There is no tunnel here.

    depot-lab bench feed --documents --indexes 3 --members 29 --outlets 27 --records 300000 --memory 256MiB --settle 0 --warmup 4s \
        --duration 16s --rate 25000 --frames 1200 --serve=--linger=23ms --own-rate 42 --sample 50 --disorder 40ms --steal 0.7

| ms | before | after |
| --- | --- | --- |
| shown, typical | 2,010; 491; 1,765 | 120; 376; 115 |
| shown, p99 | 2,780; 2,144; 2,151 | 381; 1,152; 310 |
| relayed, p99 | 2,163; 444; 1,581 | 180; 614; 208 |

Earlier pairs, before lulls, showed no clear gain. In three of them our host took nearly half of the core as well, and both programs were seconds late. **A member that has less than its edits cost still falls behind.**

**The model** now has [the crowded hosts](hiding-lost-packets.md#what-things-cost), beats and lulls. These are 144 members whose frames cost as much as among 600, with seeds 1 to 4.

    depot-lab simulate --members 144 --away 3 --scale 4 --loss 0.4 --outage-every 22m --beats --edit-bytes 55 --edit-cost 4500ns \
        --send-cost 900ns --compaction-cost 4us --save-cost 150us --frame-cost 112us --wake-cost 185us --look-cost 12us --byte-cost 5.8 \
        --entry-cost 1600ns --scan-cost 40ns --stolen 0.043 --stolen-skew 12.5 --stolen-spell 5s --sync 520us --sync-p99 6800us \
        --slowest 1.6 --warmup 6s --duration 20s --drain 6s --sample 100 --tune LingerPerMember=116us

| ms | before | after |
| --- | --- | --- |
| typical at the last member | 341; 903; 1,013; 195 | 210; 401; 626; 189 |
| p99 | 1,108; 2,653; 2,320; 421 | 484; 1,749; 1,357; 303 |
| p99 at all but six | 339; 276; 396; 220 | 237; 280; 357; 209 |

Its worst member loses four fifths of its core for 5 s at a time. Frames, messages and wakeups then take 4% of a core, and edits 12 to 15%. So what is left is the cost of an edit, and the target of 300 ms is out of reach on such hosts.

**Among 600 modelled members the gain is smaller,** and was within the noise for one seed. With their own costs, and hosts that take 8.6% of the median core and 52% of the worst, two seeds' p99 went from 2,652 and 1,096 ms to 2,055 and 1,190.
The typical time went from 865 and 505 to 720 and 294, and the p99 at all but six from 283 and 309 to 262 and 265.

## Fewer wakeups

A link left [the beat](work-in-beats.md) after 60 ms of silence. So a member that had asked for frames 115 ms apart woke for each of them, which was more often than a healthy one. Its links now stay on the beat, and that comes once in each linger.
These are three pairs in turn, of a real member that was forced to ask and to shed, with a whole core. The command is the first above, with no index, disorder or theft, 100,000 records, 1 GiB and 10 s. The figures above were taken without this.

| | before | after |
| --- | --- | --- |
| µs an edit | 8.3; 8.8; 8.0 | 7.5; 6.4; 7.3 |
| times a second that a thread went to sleep | 842; 838; 867 | 525; 524; 525 |
| shown, typical ms | 63; 65; 60 | 77; 73; 79 |

With it, the p99 of the 144 modelled members is 389; 1,095; 1,206; 383 ms. A beat of two lingers took 7.9, 6.8 and 7.5 µs against 8.0, 8.9 and 7.0, and added 14 ms, so we left it.

## What else we tried

These are the same seeds, on a first version with a half-life of two rounds, in a model whose compaction gave way by the wait. Runs are chaotic, so take under a third for noise.

| | p99, ms |
| --- | --- |
| the old rules | 1,500; 2,730; 3,383; 899 |
| that version | 581; 1,630; 1,737; 379 |
| a linger of three times the wait | 588; 1,446; 999; 452 |
| of one and a half | 613; 1,607; 2,185; 358 |
| a half-life of 0.7 s | 994; 1,385; 1,903; 357 |
| lingers of up to 250 ms | 943; 1,761; 2,214; 321 |
| shedding for 3 s, and not 10 | 697; 3,905; 2,526; 380 |
| compaction that goes on until edits are 300 ms late | 1,106; 2,237; 2,512; 385 |
| a half-life of 6 s | 480; 1,498; 1,102; 335 |
| with [stand-ins](hiding-lost-packets.md#the-designs) | 714; 1,373; 1,608; 380 |
| with asking | 767; 1,544; 1,234; 518 |

- **Stand-ins and asking stay out.** On crowded hosts neither gained. Asking took the hosts' pauses for silences, and 3.5% of edits came twice where 0.3% had. A stand-in has twice the frames, whatever its host.
- **Shedding whatever the core's use** gave 413; 1,749; 1,984; 345 in the final model, which is no better. It also kept a member from relaying long after its path had only grown longer.
- **Taking all edits from two neighbours** would, by arithmetic, bring a third as many frames as the longest linger does. We did not build it: it adds a hop, and moves 600 cursors just when the member has no time.
