# Restart BBR on a link that keeps no queue

2027-01-08. In force.

**The problem.** Every ten seconds, BBR holds a connection to four packets for 200 ms and a round trip, to drain its own queue and measure the bare line. A link of live edits keeps no queue, so it gains nothing, and its edits wait.
No run of ours had shown that. The lab's proxy ends each connection on loopback, and the real machines had packets of 60,000 bytes, of which four are plenty.

**The lab** now has `--packets`. In a network namespace of its own, it routes the members' packets through a tunnel device, and delays, queues and drops them itself. It does not use `netem`, which some kernels lack.

## Options

The trials are in `43dff6ae`. Links had 60 ms, 100 Mbit/s and 0.1% loss, on Linux 7.3. Each figure is one run.

    unshare --net depot-lab bench wide --packets --members 3 --records 20000 --rate 2400 --skew 1 --values random --away 0 --idle 0 --loss 0.1 --duration 32s

The last three columns are of bare sockets on the same links, with a frame every 20 ms for 40 s. A link among 600 members carries about 0.7 Mbit/s, and one among ten members at the same load about 2.

| | three members: p99 | 0.7 Mbit/s: p99 | 3.9 Mbit/s: p99 | flat out |
| --- | --- | --- | --- | --- |
| BBR, as before | 179 ms | 55 ms | 148 ms | 92 Mbit/s |
| Cubic | 102 ms | 51 ms | 420 ms | under 11 Mbit/s |
| Cubic, and BBR while the socket has a backlog | 86 ms | 42 ms | 93 ms | 92 Mbit/s |
| **BBR, restarted every 5 s unless it shows a queue** | 96 ms | 37 ms | 92 ms | 93 Mbit/s |

Three more runs of the three members, with the final code, gave 67, 102 and 105 ms. About 90 ms is one lost packet. The last two are equal. We took the restart, since it needs no system call at each write, and thin lines keep the pacing that they were tuned with.
A connection shows a queue if it has unsent bytes, or its round trip is half as long again as its least. So the probe is left exactly where it has something to find.

**The root is in the kernel,** which probes a connection that its application limits, and has no setting for that. Only our own congestion control would remove it, and QUIC costs twice the CPU of TLS.
The restart depends on Linux giving a socket a fresh BBR when it is chosen again. A test checks that on whichever kernel runs it. If some kernel did not, the probe would come as it did before.
