# Transfers22: A call back that is lost is awaited for 30 rounds, if its peer has been slow

2027-01-09. Fixed. Suspected by its developer while fixing [Transfers20](bug-transfers20-slow-during-a-call.md), and reproduced by another in the simulator.

**How it shows.** An asker wants a state delta from a peer behind NAT, whose line was slow a moment ago. The peer has restarted, and no longer knows that. Its call back meets a short cut, and it gives that up after two rounds. The link holds.
The asker waits for 30 rounds, and the members miss the bound of 20. Nothing is lost.

**Cause.** Each end finds out for itself that a line is slow. The asker asks once, and then bears the silence of a slow peer. Only a new link, or another peer to ask, ends that sooner.

**Not built.** The asker could ask again every few rounds. But each request makes a new call, and on a line that really is slow those handshakes would crowd each other out, which was [Transfers7](bug-transfers7-too-slow-for-a-handshake.md).
The peer would have to tell a repeated request from a new one, or say that it has given up. Either is a new signal.

**Fix.** The peer that was asked repeats a failed call, five rounds later. It stops when the link ends, when it is asked anew, or after the 300 rounds for which any asker waits. Those calls never overlap, and nothing new is sent.

**Cost.** A call may arrive when nobody wants it any more, and is closed for its silence. At most 16 calls are repeated at once.

**Test.** `TestACallBackThatIsLostIsAskedForAgainThoughItsPeerHasBeenSlow`, which now allows 20 rounds and not 50.
