# Let an edge promise its next report, and keep the time at which it saved a write

2027-01-10. In force.

## The problem

A model tried the console in Chromium, with `depot demo`, and met three faults.

1. At a depot that was cut off, a healthy edge was "silent, 89 s", with advice to check its power.
2. At the parent of an edge that was cut off, the console said "connected, 0 ms" and "Nothing is wrong." for 30 seconds.
3. After a heal, an edge's older value looked the newer, since its `time` is that of its entry at a member.

## Naming a cut edge

A reset ends the pull, so the parent need only wait 3 seconds for the next. A line that drops packets in silence is harder: the parent hears only reports, which came every 10 seconds.

| option | a silent cut is named within | cost |
| --- | --- | --- |
| Ask the kernel whether the pull's heartbeats are acknowledged | about 6 s, by estimate | None, but any proxy acknowledges them itself. Not built. |
| Have edges report faster only while somebody is looking | 5 s, after up to 10 s to speed up | A mode, and a way to tell the edge. Alerts would gain nothing. Not built. |
| Report every 2 seconds always | 5 s | More than a line of 2 kbit/s carries. Not built. |
| **Each report promises the next,** after ten times as long as the last took, from 3 to 10 s | 7 s, or 21 s on a slow line | 3.3 times as many reports on a good line |

The parent names an edge that has missed two. Only the parent knows that early: the record that tells the cluster still waits 30 seconds, so a flapping line costs no more edits than before.
An edge of 3.0 promises nothing. Nor does a tablet, since a browser slows the timers of a hidden page. Both are named 3 seconds after a reset, and otherwise after 30.

## Unknown is not silent

A member that cannot reach an edge's parent knows nothing of the edge. A parent that has lost an edge knows as little, if it cannot reach the edge's other parents either.
"Unknown whenever any member is out of reach" would always hold among 600. So a parent's policy says who it is, and the edge's report lists its other parents. One that has yet to answer counts only if this member is cut off itself.

## An edge's own time

`time` cannot be the edge's: bans choose versions by their origin's stamps, and a comparison's hash includes it. So the byline has a second time, `saved_at`, which nothing reads but the API. It takes 6 bytes in each version and running sum of an edge's write, and one to four in a pull.

- A home keeps it only at level 4, and a hello says so. The edge stores that, since its first push after a start can come before any hello. But an edge that moved to a straggler on 3.0 then had every push refused, since a parent that is behind says no hello. So a refused push goes again without its times. Dating pushes only for the address that said hello would have lost them at every move.
- A time that is no date is dropped, and never refused: a wrong clock must not block a stream.
- An edge raises its folder's format before it stores one, since 3.0 would take such a byline for one with no label.

A pull must say that it takes the times, in a way that a parent on 3.0 ignores. Three ways failed when we read 3.0's code. It compares `Accept` whole, so it would stop sending vouchers. It refuses an unknown query.
And any listed stream but 0 makes a new edge look like one that has had records, which is then told of every earlier give-up. So a pull lists the stream 0 twice.
