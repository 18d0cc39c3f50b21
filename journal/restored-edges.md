# An edge with an old disk catches up before it answers

2027-01-09. In force.

## The problem

A restored edge answered at once, even when it had noticed the copy ([Known2](bugs/bug-known2-copied-edge-answers.md)). With a disk image it learned too late to stop a retry ([Lead20](bugs/bug-lead20-restored-edge-doubles-a-retry.md)).

## The design

Three signs set one durable flag, and only an install or `--accept-stale-data` clears it.

| sign | shows |
| --- | --- |
| the marker file has another identity | a copied folder. It is replaced each minute, since rsync would have left `edge.json` in place |
| a session from the disk's last run or a later one is ahead of it, before any parent has answered | an image, with no link |
| a hello has a receipt for operations that the disk never wrote | an image, with a link |

Reads and conditional writes wait up to 5 s after a start for that hello, and for the other parents' receipts, which only put retries in doubt. A possible retry waits for as long as a parent is answering.

## What was rejected

- **Forgetting the parent,** as after a lost view. That also stops pushes, sends every hash, and cannot be undone by a flag.
- **Holding retries until the first pull has caught up.** Every ordinary restart after a long cut would then refuse keyed writes for minutes.
- **Refusing after every start until a parent answers.** An edge exists to work with no link.

An image that is started with no link, and meets no session of its other life, still answers. Nothing on that machine tells it from a restart.
