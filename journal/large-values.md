# Send a large value on one link at a time

2027-01-10. In force.

## The problem

One member saved a value of 1 MB every 5 s. Everyone's p99 rose from 80 ms to 650, and that member's to 2.2 s.

A batch is one frame, and a frame holds up all that follows it on its link. Every link began the value at once, so they shared the line, and each was held up for as long as all the copies took: 640 ms for eight links of 100 Mbit/s.
The same then happened at each relay, to all the edits that it was relaying.

## The design

A link takes the member's line before it sends a batch of large values. The others put that origin's entries back in the log, and go on with other origins. So a link is held up for one copy's time, and the mean neighbour has the value in half the time.

The line is given up when the frame has been written, or after 100 ms for each megabyte. So a slow peer hardly delays the rest, and on a slow line the links soon all send at once, as before. Nothing that is sent has changed.
Bulk batches are left alone, since they have a window and narrow trees, and taking turns would cost an import a linger for each copy.

## The figures

Real members on fake time, with lines of 100 Mbit/s and 2 ms, 100 small edits a second, and four values. One run of each. With no large values the p99 is 12 ms.

| members | others' p99 before, ms | now | the writer's before | now |
| --- | --- | --- | --- | --- |
| 9, all linked | 12 | 12 | 606 | 616 |
| 24 | 548 | 84 | 962 | 800 |

**Both targets are missed:** a rise of under 50 ms for others, and 500 ms for the writer.

## What would meet them

| | |
| --- | --- |
| Cut a large frame into pieces, and send other frames between | It would remove the last 80 ms for others. It needs a new kind of frame, and a rule for the messages that overtake a frame. |
| Send fewer copies | The writer's later edits follow the value, and eight copies take 640 ms. Among 600 members 28 copies take 2.2 s at each of two hops. A narrow tree would have eight at each of four. Only giving each neighbour a piece to pass on gets under 500 ms. |
