# Run with a larger timer slack

2027-01-04. In force.

This came from [runs on 60 real machines](real-machines.md) of one core.

**The profile hid the largest cost.** Go's profiler showed 17 µs an edit, but at half the rate the machines were still
55 to 100% busy, with up to 29,000 context switches a second. Go's monitor thread sleeps 20 µs at a time while a program
makes blocking calls, and each wakeup is dear in a virtual machine. At 12,000 edits a second, 12 machines in each group
at once, median CPU of the member:

| | CPU |
| --- | --- |
| as it was | 39% |
| **timer slack of 1 ms** | **28%** |
| and two Go threads on the one core | 34% |
| and huge pages for the store's memory | 36% |
| and a linger of 20 ms | 32% |

`depot serve` now starts itself again with a slack of 0.4 ms, which is less than was measured so that a blocked sync
gives up the processor sooner. We had expected a second thread to help, by overlapping disk waits; it cost more than it saved.

The monitor thread has since been given [a slack of its own](fewer-wakeups.md), of 4 ms.
