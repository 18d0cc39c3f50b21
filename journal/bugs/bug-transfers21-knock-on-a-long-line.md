# Transfers21: On a line with a long round trip a dead call was borne for 300 rounds

2027-01-09. Fixed. [Transfers21b](bug-transfers21b-very-long-line.md) is what remains.

**How it showed.** Found by an independent tester of [Transfers7's fix](bug-transfers7-too-slow-for-a-handshake.md), on real processes. Two members behind proxies had a round trip of 1.7 rounds. After a cut they took 299 rounds to agree, where release 1.0 took 12.

**Cause.** An overdue call ends when a knock is answered. A knock takes two round trips and was allowed three rounds, though a prompt handshake is allowed five. So between the two no knock ever succeeded.

**Fix.** A knock is allowed as long as a handshake. They overlap, so that they come as often as before.

**What that left.** A tester of that fix found that from a round trip of 2.5 rounds no knock succeeds, though a handshake still does. Members then take 50 to 300 rounds to agree after a cut. Release 1.0 made no link on such a line.

**Tried, and not kept.** A knock was allowed five rounds to connect and five more for its answer, as a handshake is. In the simulator, round trips of 2.7 to 4.8 rounds then took 21 to 39 rounds in place of 280 to 295, and longer ones 300 as before.
That still misses the bound, and only moves the limit. A knock of up to ten rounds would also end calls on the very slow lines of Transfers7, which were measured on real processes.

**Second fix.** A knock is awaited for ten rounds. One late answer ends no call, since it may have met a queue. Three in a row whose times agree within 5% do, since a queue's delay varies and a line's does not.
In the simulator, round trips of 2.7 and 4.8 rounds now take 34 and 48 rounds.

**Tests.** `TestDeadCallsAreGivenUpOnALineWithALongRoundTrip` and `TestDeadCallsAreGivenUpThoughAKnockTakesLongerThanAHandshakeMay`.

**Cost.** Four knocks can be under way at once, and a slow line whose knocks take three to five rounds has its call made afresh. The figures in Transfers7's entry were not measured again.
