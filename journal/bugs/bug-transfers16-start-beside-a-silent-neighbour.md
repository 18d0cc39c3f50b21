# Transfers16: A start beside a silent neighbour waits five rounds

2027-01-06. Withdrawn: no cure is possible, so it is a limit. Found by its developer while fixing [K6](bug-k6-slow-links-at-a-start.md), of which it is the cost.

**How it shows.** A sound member is restarted beside a neighbour that is paused, or behind a proxy that takes calls and passes nothing on. It first answers after five rounds. Promise D32 says two seconds at most.

**Why no fix is possible.** Take an old disk that has left no trace, and a neighbour that knows better, on a line where a handshake takes over two seconds. For those two seconds the member sees just the same: its call is taken at once, and no answer comes.
Whatever answers then in the one case answers in the other, with a value that has been replaced. An old disk must catch up before it answers, and a wait costs only time, so the wait stays.

The kernel's count of unacknowledged bytes does not tell them apart, since a proxy acknowledges in both, and so does a line that is slow only on the way back.

Nor does the word of another neighbour: the silent one may be the only member that has what the disk has lost. Nor does a clean stop, since an image can be taken after one.

**Tests.** `TestASoundMemberAnswersWithinTwoSecondsOrFiveRoundsOfASilentNeighbourTakingItsCall` holds a start to both bounds. `TestAnOldDiskWaitsForANeighbourThatIsSilentAtFirst` is the other case, and passes.
