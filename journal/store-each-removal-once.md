# Tell the store of each removal only once

2027-01-04. In force.

This came from [the work on `storm`](stagger-background-work.md) at 600 members, which had once collapsed on a busy host.

An edit of the storm names every sibling that its author read, and dozens of concurrent edits name the same ones. More siblings cost more CPU, which makes more latency and so more
siblings; we think that was the collapse on a busy host. The store now hears of each removal once (`replica/removals.go`), so a read has far less to fold, and a parked edit is
looked at again only when what it lacked has come (`22a2a32`). Siblings fell from 35 to 42 to about 34. No later run met so busy a host, so **the collapse is not shown to be gone**.
