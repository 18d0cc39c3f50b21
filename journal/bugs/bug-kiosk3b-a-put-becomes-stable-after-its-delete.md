# Kiosk3b: A tablet's put can outlast its delete, if its stream is called stable later

2027-01-10. Open. Found by the model that fixed [Kiosk3](bug-kiosk3-a-put-outlasted-its-delete-among-spares.md), of which it is the remainder.

**How it shows.** In a test. A tablet puts a value, deletes it in another stream, and saves 18 MB there. A later save in the put's stream has yet to reach every member, so only the delete leaves the outbox, and the limit drops it. Every member is restored, and the value comes back (B10).
By reading, an edge can do the same, and so can a full tablet that sheds its outbox.

**Cause.** A parent calls each stream stable by its earliest or latest receipt, so a later save can be called stable before one that it follows.

**Considered, and not built.** Keeping the delete until the put has gone would let a stream whose token is revoked hold the outbox for good. Taking the put for stable with its delete is unsound after `unblock()`. The likely cure is for a parent to name the same moment of all streams.
That has a cost: while a member is down, one new save would keep a full tablet from shedding any stream.

**Test.** `TestATabletsPutThatStaysInItsOutboxDoesNotOutlastItsDelete` is expected to fail.

**A flake in that test.** Once in 23 plays, on a slow host, it kept one save where it needs two. If York is slow to answer, a new tablet fills from Leeds, which becomes the home of its streams.
The later save then begins a new stream, and the put's is called stable. Forcing that fill gave the same failure. The tests' offline tablets now cannot reach Leeds while they fill.
