# Never select on a timer that is already due

2027-01-04. In force.

`scripts/test` once died with a segmentation fault inside Go's runtime, as the trimmer selected on a timer. Work takes no fake time, so the trimmer's rest
was always zero. A timer that is already due is run by whoever selects on it, and by our reading of Go 1.26 all the timers of a bubble share one context in the
race detector, which two threads then use at once.

A twenty-line test confirms it on Go 1.26.8: eight goroutines in one bubble, each waiting in a loop, three runs of each kind, of 8 s at most.

| each goroutine | crashed |
| --- | --- |
| `<-time.After(0)`, or `time.AfterFunc(0, …)` | 3 of 3 each, within 0.2 s |
| makes a timer, sleeps past it, then reads it | 3 of 3 |
| the same with a ticker | 2 of 3 |
| `<-time.After(1)`, or makes a timer of zero and resets it unread | 0 of 3 each |

So our first fix, no timer for no wait, was half of it: a ticker is due whenever a round outlasts its interval, as on a stalled disk. The rounds, the node's keeper,
the trimmer and a link's writer now set a timer just before they select on it, and only for a time to come.
