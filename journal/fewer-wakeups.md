# Wake less often, in a second try at an edit's CPU

2027-01-05. In force.

**The problem.** [Encoding once](encode-once.md) left an edit at 0.88 times the CPU of `174ae7b`, against a target of 0.6. Go's profiler does not see its monitor thread, nor what the kernel does between threads.
By `perf`, a member with 300 edits a second of its own, and 4,700 of others', spent 40% in the kernel and 14% on switching threads. Over half of its 2,500 switches a second were the monitor's.

**The choice.** The monitor thread gets a timer slack of 4 ms, and the other threads keep 0.4.
