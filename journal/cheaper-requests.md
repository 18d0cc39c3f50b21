# Make the busiest member's requests cheaper, with a parser of our own

2027-01-04. Withdrawn: it served only the benchmark `rate`, whose load [no depot has](stand-ins.md). The parser was deleted in `bd162a1`, shared frames in `0edcb68`, and the remembered sessions [later](where-the-lines-went.md). Changes that have entries of their own may stand.

In this entry, `rate` was a benchmark of 16 one-core members that shared 25,000 edits a second; to *fold* is to merge a record's stored changes.

**The problem.** In `rate`, one member is due 8,042 edits a second of its own, each a GET and a PUT, beside 17,000 of other members'. At `974221a` it made
6,400 to 7,300, so its queue grew for as long as the run lasted. Its profile was flat: [no part](http-loop.md#what-was-left) could close the gap alone.

**The outcome.** At `1f8ca60` it keeps up, with nothing to spare. Everywhere p99 went from seconds to 229 to 494 ms, where 400 is allowed. Save p99 and `storm-zipf` are still missed.
[A second look](#a-second-look) gave it a little more: 175 to 416 ms at `f567190`, with the same two still missed.
[A third](less-garbage.md) halved its garbage, and found what the tail is.

**How it was measured.** The same work varied by 40% from one minute to the next on our shared machine, so small changes were judged by their share
of a `perf` profile, or side by side on a quiet one. [The figures](results-before-version-1.md#rate-16-one-core-members-2-million-records) are for all of them together, with those of the second look,
and include [smaller blocks and evenly spread flushes](even-compaction.md).

## What was kept

| | commit | evidence |
| --- | --- | --- |
| Own edits are compressed once for all links, however many there are | `0c84034` | sending fell from 13.3% of a saturated member's profile to 6.5% |
| A member that makes over 3,000 edits a second stops relaying | `0ae84ff` | sending was 11% of the busiest's profile at `515bdad`, and is 5 to 6% with this and the row above |
| Plain requests are read without `net/http`, into borrowed buffers | `2837044`, `ec0b349`, `bfed004` | 1.3 µs and 2 allocations, against 3.3 µs and 23; 13.8% of a profile before, and 5.6 to 7.1% after |
| On one processor, answers are sent together | `4e39630` | 7% less CPU an edit: see below |

**Sharing had a cliff.** Own edits were compressed once only while a frame held at most 256. A member that fell behind made larger frames, and
so compressed them for each link, and fell further behind. No profile of a member that was keeping up could show it.

**Relaying goes by the count of own edits,** and not by how late the member is. Lateness is what shedding cures, so routes would have swung with it.
The count also includes batches, which cost far less: a member that imports stops relaying without need, and for ten rounds after.

**A second way to read a request** had [lost before](http-loop.md#what-lost), when it filled an `http.Request` from another library's result. This one fills it directly,
and refuses nothing: a query, a repeated header, chunks or any odd byte leave the whole request, unread, to `net/http`. A fuzz test demands the same
fields, body and remaining bytes from both. The price is 134 lines, and that a handler must not keep its request.

## Batches, bare calls and a guided compiler

Two members, one of them saturated, in four such clusters at once on a quiet 32-core AMD machine. Each variant is `bfed004` and a switch, run eight times for 4 s.

    depot-lab bench rate --seed 1 --members 2 --skew 5 --rate 17000 --records 1000000 --memory 256MiB --warmup 1s --duration 9s

| | µs of CPU an edit: median, and range | |
| --- | --- | --- |
| as it was, sixteen runs | 107; 100 to 130 | |
| **yield before sending an answer** | **98**; 95 to 106 | kept: one line |
| and after reading a request | 100; 95 to 108 | |
| and before reading one too | 102; 92 to 110 | |
| `recvfrom` and `sendto`, unseen by the scheduler | 106; 92 to 125 | |
| that, and the yield | 96; 90 to 109 | `d641848`, removed in `d45eb79`: 80 lines for 2% |
| profile-guided compilation | 101; 88 to 127 | the first build took 73 s of CPU, and every test that builds `depot` would pay that |

A quarter of each row's runs are left out. They were on one particular core, where every variant took 131 to 205 µs, nearly all of the extra in the kernel; we think that it takes the disk's interrupts.
On our Intel machine, two runs each, the yield gained nothing. The read that finds a socket empty was left alone: Go may forget a readiness that came before a wait, so skipping it could hang a client that pipelines.

## The tail of saves

These are what a trace of the busiest member showed, at about 80% of its core.

- **A collection slows it for 0.1 to 0.6 s,** every 5 to 10 s. While Go's sweeper can run, the scheduler looks at the sockets only every 10 ms. Stopping the world makes it look, so
  we did that every millisecond of a sweep (`d641848`). Saves were already slow from the marking, and in `rate` we could not see a difference. Removed.
- **A status request counts the tombstones,** and holds the core for 3 to 4 ms. The lab asks once a second. Not changed.
- **Memory that a virtual machine has never touched** cost 4.4 ms for each huge page, and 9 to 12% of the core while the heap grew. Small pages spread the same cost more thinly.
  It was 0.5% in the next run on the same machine, so **a machine's first run is its worst**. Not changed: touching the budget at the start would make every idle member 1 GiB.
- **The lab itself** was collecting its small heap for 9% of the time, and that counted in the members' times. It now keeps a ballast (`ea1acc6`). The requests are the same.

## Wrong guesses, and what is left

- **Rewriting a hot record after 8 changes,** not 32, was meant to make `storm-zipf` cheaper. Folding fell by 1.3 points and rewriting rose by 3.
- **`--linger 25ms`** took the mean member from 55.6 to 51.4% and an edit from 104 to 100.0 bytes, for 16 ms at the median: one run each. We left the default, since it would be chosen for this one benchmark.
- **A timer slack of 2 ms for Go's monitor thread alone** took it from 11 to 5% of a member that makes 500 edits a second. We found no sound way to set it without privileges: the threads that it starts inherit it.
- **Zipf** costs more in folding a hot record's changes (5% of a profile), reading it again for the write (4%), and parsing and sealing its siblings' ancestors. A longer queue makes more
  siblings, which cost more still. We changed none of that.

The busiest member before the last row of the first table, saturated, in one run on the AMD machine:

| | share of its core |
| --- | --- |
| socket calls, of which a third is the client's side of loopback | 31% |
| the API's own work, and answers | 20% |
| reading records | 13% |
| parsing requests | 6% |
| accepting the write | 6% |
| sending to neighbours | 6% |
| receiving and applying others' edits | 6% |
| writing and syncing the log | 5% |
| flushing, trimming and the runtime | the rest |

## A second look

This time the profile was cut into tenths of a second, since a flat one hides what comes in bursts. Four members with `--skew 1.3` give one of them the busiest's load on a small machine.

| kept | commit | evidence |
| --- | --- | --- |
| [The heap grows slowly](slow-heap-growth.md) | `4050e27` | page faults fell from 8 to 2% of the core, and had been up to 37% for seconds |
| [A hot record's last read is kept](hot-records.md) | `b601c81` | reading fell from 14.4 to 9.1% under Zipf |
| A flush takes four fifths of the time to fill a memtable, not half | `f40dcd7` | by arithmetic, 7 or 8% of the core where it took 11 to 14; it holds a memtable for longer |
| A writer is woken only by the sync that covers it | `39c6805` | accepting a write fell from 5.8 to 5.5%, which is within the noise |
| Keys are sorted by a number, and a flush's cache misses overlap | `84362ad` | `BenchmarkMemtable`, three runs: 488 to 510 ns a key became 382 to 396, and merging 596 to 614 became 455 to 460 |
| The last eight sessions are remembered; cheaper headers and times | `833a615` | `BenchmarkHandler`: a get went from 2.06 to 1.81 µs, and a put from 2.35 to 2.11. A batch was 3 to 6% slower, perhaps for the row above |

**What lost.**

- **Remembering the header lines that repeat** (`9375fa9`, removed in `1fe70ca`). They were an eighth of all that the member allocated, but looking a line up cost as much as parsing it.
- **Gathering writers for 4 ms,** not 2. Syncs take 6% of a member with time to spare, but only 2% of a saturated one, whose writers gather anyway. Three runs each showed no difference that we could trust.
- **Profile-guided compilation,** again: no gain, in one run.
- **Skipping the read that finds a socket empty** would save about 3%, by estimate. Every way that we found can miss a pipelined request or a closing client. Not built.

**A wrong guess.** The core that takes the disk's interrupts spends 40% of its time on them, and we thought that it was the busiest member's. It is `d015`'s, which makes 309 edits a second.

**What is left** is flat. The busiest of 16 at `a8c5ac2`, saturated on a slow AMD host, with the standard mix and no flush, in one run:

| | share of its core |
| --- | --- |
| socket writes and reads, with the client's side of loopback | 30% |
| the API | 12% |
| HTTP | 11% |
| reading records | 11% |
| accepting the write | 7% |
| sending to neighbours | 6% |
| receiving and applying others' edits | 6% |
| writing and syncing the log | 5% |
| allocating, collecting and scheduling | 9% |

A flush adds 7 to 10%. Seven tenths of the core go to 16,000 requests a second, and no part of that is worth more than a few points. Real slack needs fewer requests, by `POST /v1/batch`, or a second core.
