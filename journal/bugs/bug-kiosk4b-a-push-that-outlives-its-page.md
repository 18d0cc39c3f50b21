# Kiosk4b: A push that arrives after an evicted tablet has given up on it is made beside its repeat

2027-01-10. Open. Found by the model that fixed [Kiosk4](bug-kiosk4-a-repeat-overtook-an-evicted-push.md), of which it is the remainder.

**How it shows.** In a test. A proxy holds a keyed save. The store is evicted and the page is closed, and a new page fills the store before the save arrives. Its repeat counts twice (G29). By reading, so it does if the push times out, or another tab fills the store.

**Cause.** Nothing in the browser then knows of the push, and a home does not look for a digest that it has.

**Considered, and not built.** A home could pass over a save whose digest it has. But digests are stored by time, and the stream's later increments continue that save's running sum, so it would still count.

**Test.** `TestATabletThatIsEvictedAndClosedDuringAPushMakesItsRepeatOnce` is expected to fail.
