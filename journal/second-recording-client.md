# Try the other promises with a second recording client

2027-01-04. Replaced by [one outside checker](one-outside-checker.md).

A throwaway client tried the promises that [the outside check](outside-check.md) does not judge. [Its runs](checks-before-version-1.md#promises-that-it-does-not-judge) are listed apart, and these are the ones that failed.

Three were the system's fault:

- At `f567190`, the start that found a damaged store ignored `--accept-stale-data`, and stayed `syncing`. That was fixed in `2d5a6ee`.
- **At `1e15533` the bound was broken:** 22 rounds against 20, since a state delta read 40,005,000 records to send 5,000. At `e1e3b1d` the same run, unchanged, read 5,000 and took one round.
  [The cure was partial](block-ages.md#a-small-gap-in-a-large-store): with the sender killed halfway through the gap, it read them all again and took 21. That would fail the old bound, and the written one was widened for it.
  At `f2a3290` that run too, unchanged, [read 5,000 and took one round](block-ages.md#keeping-the-ages). It was made by the author of the change, and an outsider's at `698eb23` gave the same.
- At `698eb23` an old binary [changed a store that it refused](format-before-sweep.md).

Four were the client's:

- The first run for tokens failed because its proxy took 7 s to accept a connection. The proxy was mended, no limit changed, and a second reader agreed.
- One run for the log stopped before it had done any damage, since compression had split the value that it looked for. Its search was widened.
- At `1e15533` a run on 1.1 GB waited in vain for a state delta, since the gap fitted in the log. The log went from 16 MiB to 2, and a second reader agreed.
- At `e1e3b1d` the import was said to differ at both members. The client had since been changed to scan one prefix, and the import writes another. Both disks, read apart, held exactly the 60,000 values.
  The client of `9b468cb`, which scans everything, then passed. A second reader agreed that it is as strict.
