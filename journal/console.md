# The console samples changes, and only on request

2027-01-04. In force.

**The problem.** A depot has one core and takes 25,000 edits a second. A watch reads and sends each changed record, so
a console that watched everything would add that many reads, and a browser could not draw them.

**Options.** Reading the stream slowly was rejected without a trial: the node would fill the socket's buffers, and the
screen would show ever older changes. Sampling in the node would add to the public API for one client's sake. Instead
the console watches only on request, hangs up after 200 changes in a second, and returns 5 s later. An open record is
read again every 2 s, because even a watch on one key follows the whole log.

**Figures.** Two running members of a declared 600. One was offered 25,000 new records a second, in batches of 100, and
Chromium was open on the other. Each figure is that member's CPU for each edit over 10 s; the rows were run in turn,
three times. The 32-core machine had a load average of 180 to 470 from other work, so the rates reached (in brackets)
were mostly short of what was offered.

| console | first | second | third |
| --- | --- | --- | --- |
| closed | 11.7 µs (15,655/s) | 16.5 µs (11,262/s) | 14.1 µs (2,690/s) |
| Network | 11.4 µs (19,908/s) | 11.1 µs (15,702/s) | 12.0 µs (14,569/s) |
| watching every key | 10.1 µs (14,932/s) | 14.4 µs (23,089/s) | 15.6 µs (24,952/s) |
| watching 1 key in 1,024 | 12.6 µs (7,928/s) | 15.3 µs (23,392/s) | 17.1 µs (22,452/s) |

Over 500 calls each, with no edits, a status cost 0.9 ms of CPU and the list of 600 members 2 ms and 93 kB.

**What that shows.** The Network view's polling comes to under 0.1% of a core. The table is too noisy to price a watch:
it rules out a doubling, and no more. The narrow watch, guessed to be the cheap one, cost more than the sampled wide
one in all three rounds, probably because it stays open and so reads all of the log.

## What it asks a member for

This is how it stood on 2027-01-08, shortly before release 2.0.

| while | it asks for |
| --- | --- |
| the tab is hidden | nothing |
| any view is open | the status, every 2 s |
| the demo's last step is shown | its wagon, twice a second |
| Network is open | the members, every second, or every 5 s above 100 members; the edges, every 2 s, or every 15 s above 100 |
| a record is open | that key, every 2 s |
| Documents or Values is open | the listed page, every 6 s |
| a word is searched for | once: a sample of up to 24 kinds of key, a few small queries for each kind and index, a page and a count |
| Conflicts is open | up to four pages of its index for documents and four for values, every 2 s, and more only after "Keep looking" |
| "Watch live" is on | one watch. Past 200 changes or 1 MiB in a second it is closed for 5 s, and the list says it is a sample |

The live list is for looking at. To miss nothing, use `depot watch`. [The journal](console.md) has figures.
