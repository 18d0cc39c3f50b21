# Let refusals have more than half of the core

2027-01-10. In force.

## The problem

Offered four times its capacity by clients that give up after a second, a member [served a tenth of that](answers-together.md#overload). Most callers timed out and connected again, and another token's median edit took 700 ms.
The load was not the limit: it used 1.2 to 1.7 of its three cores, and the member all of its one.

A round of the scheduler looks at the sockets, which refuses what must be refused, and then gave calls as long as the look had taken. So refusals could have only half of the core.
Once they needed more, each round was longer than the last. Calls then waited in the kernel, where no backlog counts them, until their callers left. Accepting and closing connections took a quarter of the core.

## What a refusal must cost

If an edit takes E and a refusal R, a core that is offered n times its capacity serves (E − nR) / (E − R) of it. For 80%, R may be a sixth of E at two times, and a sixteenth at four.

| on loopback, at 22,000 to 27,000 refusals a second on 9,000 connections | µs | the most that is then served at 2 times, with E = 150 | at 4 times |
| --- | --- | --- | --- |
| what 80% at four times needs | 9 | 94% | 80% |
| [a C program](paths/refusal-floor.c) that reads, writes a constant, and does nothing else | 16 to 18 | 87% | 62% |
| the member, with [the earlier trial](paths/refusals-before-calls.patch) | 33 | 72% | 15% |
| the member, now | 23 | 82% | 46% |

**So 80% at four times is out of reach of any server that answers each call,** here. Two thirds of a refusal is the socket's write, which on loopback includes the client's half of TCP, and waking the client.
At lower rates a refusal took up to 42 µs, since its client and its caches had gone cold. Cheaper edits make the share worse, though more are served.

## The design

- While calls are refused, they get up to 8 ms of each round, and refusals take what they need. Other work that takes no turns is still held to half.
- The sockets are then looked at only every 8 ms, so that refusals and calls each come in long bouts.
- One connection's refusals come at least 250 ms apart. That bounds what clients cost which ignore `Retry-After`. A call that can be served never waits for it.
- A call that has waited 100 ms for its turn asks the kernel whether its client has left, and is refused if so.
- A connection's timers are only ever brought forward, so a usual call moves none. A run of one token's calls copies the token once.

## The figures

One member on one core, with 50,000 documents in memory, and 9,000 connections from three other cores (from one in the two runs of 48). Capacity is taken on 256 connections just before each 8 s of overload.
**The host was busy, and the same edit took 140 to 320 µs from one minute to the next,** so single figures mean little. Runs in which the host took over a fifth of the core are left out: those gave 13 to 113% before, and 37 to 93% now.

| edits that succeed, % of capacity | before | with all but the rarer looks | now | target |
| --- | --- | --- | --- | --- |
| 1.2 times | 62, 112 | 54, 55, 64, 68, 76 | 79, 81 | 80 (missed in one) |
| 2 times | 38, 58, 64 | 33 to 72 in 11 runs, with a median of 48 | 53, 79 | 80 (missed) |
| 4 times | 7, 27, 49 | 27, 40, 47, 52 | 17, 26 | 80 (missed) |
| 4,000 clients that call again at once | 30, 35 | 80, 80 | 70 | |
| another token's median edit at 4 times, ms | 46, 157, 724 | 10, 24, 36, 39 | 59, 63 | |

The last runs had 6 s of overload. In turn with those of the last column, the build without the rarer looks gave 54 and 64% at 1.2 times, and 64 and 50% at two. Another token's median edit there rose from 6 or 7 ms to 15 or 25.

The old build collapsed once refusals filled half of the core, which its best run at 4 times did not reach. **This one still does once they fill nearly all of it.**
The last two runs at 4 times met a quick host, and so were offered 29,000 and 39,000 edits a second. In the second, what succeeded fell to 4% in the last two seconds.
**We first gave calls 8 ms only if the look had taken as long.** At 1.2 and 2 times it had not, so rounds shrank to a fraction of a millisecond, and each woke the clients for a few answers.
No read is wasted: as many writes are made as reads. But an edit is dearer among 9,000 connections, and the collector takes up to a tenth. A new cluster also trains its second dictionary at 30 s, and in runs that met that, calls timed out for a moment.

Saves with no read before them are cheap, and their refusals are parsed. **54% succeed at 1.2 times and 7% at two,** where 30,000 refusals a second fill the core.

## What lost

| tried | at 2 times | at 4 times | clients that call again at once |
| --- | --- | --- | --- |
| [calls get 2 ms, and refusals leave together](paths/refusals-before-calls.patch) | not run | 13% | starved the calls |
| calls get 2 ms | 48% | 11% | not run |
| calls get 20 ms | 54% | 36%, and another token's median is 82 ms | 66% |

| argued, and not built | why not |
| --- | --- |
| A poller of our own, with no goroutine for a connection | It could save 6 µs of the 23 at most, and TLS and the simulation would need a second path. |
| Delay refusals until calls have had 80% | Clients run out of connections, and then queue until all their calls are late. Or they open more, which costs several refusals each. |
| Stop accepting connections, so that the kernel refuses | It cannot tell a flood from a crew or a probe. |
