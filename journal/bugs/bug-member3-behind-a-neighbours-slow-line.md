# Member3: No `Depot-Behind` beyond a neighbour's slow line

2027-01-09. Open. Found by an independent tester, a model, that was trying to break this round's fixes in the area of networks and membership.

**How it showed.** Hull could reach only Selby, whose lines to the other three were slower than their writes. Hull's answers were 60 rounds old with no `Depot-Behind`, while Selby sent it. Release 2.0 sends none there either.

**Cause.** `Core.majorityHeardAt` credits every member behind a link with the time of that link's last message, and the arrears count only what a neighbour already has.

**Considered, and not built.** The far members' reports wait in the same queue as their edits, so they show no debt, and only wall clocks could date them. `Thin` is about what a neighbour sends, and not what it receives. A bit for "I am behind" could keep two neighbours behind on each other's word.

**Likely cure.** Each member tells its neighbours how long ago it heard from a majority, and they add the link's delay. An age only grows as it goes round a loop. That is a new message on every link, and needs measuring among 600 members.
