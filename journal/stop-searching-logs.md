# Search other members' logs only as fast as the gap closes

2027-01-04. Replaced by [the protocol core](protocol-core.md), which has one ranking of sources.

In this entry, a *stage* is an incoming state delta, and to *land* it is to install it.

## Six hundred at once

After `split` every member needs a state delta, and that took 32 rounds. Logs of a heal of 240 members showed where they went. Links were back within a second, and
half of all neighbours are on the other side, so the deltas did not go hop by hop. The machine was simply full of work that brought nothing.

- **Each member first searched up to 24 other logs,** a handshake each, and again after every "busy". All had rolled alike. That was 5 of 14 s. It stopped searching when the gap
  was over an eighth of the store and had more authors than it would ask. [A general rule](#when-to-stop-searching) has since replaced that.
- **A stage was kept in 32 chunks or more, at five syncs each,** which for 600 members is about 100,000 syncs. A small transfer now has a few.

With both it took 15.4 rounds (`4db30bc`, one run). [The record of results](results-before-version-1.md) has the later runs.

## When to stop searching

On 200 machines a depot that had been five minutes away spent 85 to 130 s asking other logs, and then took a state delta anyway. We had called those calls refusals, but they are not.
Every author keeps its own edits, so each call brought a few, up to the first that replaced somebody else's. That counted as progress, and the search went round until it had made its 1,024 calls.

| rule | |
| --- | --- |
| Stop after a few calls that bring nothing | Hardly any call brings nothing. Not built. |
| Never search for a large gap | A few authors that each hold their whole share would cost a pass. A story forbids that. |
| **Go on only as fast as the gap closes** | Three calls, one more for each time that the gap would fit into the store, and then the same share of a pass's cost as has been closed of the gap. |

That depot now makes 8 calls, by the rule's arithmetic. In a story with 16 members it asked 31 logs before `b631f3f`, and asks six at most. The price is three calls for each member after a
partition, where the old special case made none. It has not been run on 200 machines.
