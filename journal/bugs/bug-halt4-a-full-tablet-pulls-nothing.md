# Halt4: A tablet that saves to many keys have filled may pull nothing more

2027-01-09. Open. It is what the fix of [Oath1](bug-oath1-a-full-tablets-flush-never-returns.md) leaves of a find by an independent tester, a model.

**How it showed.** A tablet filled a quota of 4 MB with 32 saves of 60 kB, and sent them all. It went on saying `disk_full`, and showed no later record (D67).

**Cause.** The tablet deletes its outbox, but the browser still refuses every put. The overlay keeps a copy of each save. It is not known how much of the rest the browser has yet to give back.

Another tester found the same with saves of under 64 kB to one key, and called it Kiosk8. So the overlay is not the whole cause: Chromium gives back at once only the larger values, which are files. With a quota of 20 MB that tablet recovered in 30 seconds.

**What failed.** Creating and deleting another database, which makes Chromium compact. After two rounds the count fell from 8.5 to 4.8 MB of 4, and three more took it no further. See [Kiosk6](bug-kiosk6-a-prefix-that-does-not-fit.md) too.

**Not chosen.** Deleting the overlay too would hide confirmed saves, as in [Store5](bug-store5-full-edge-hides-its-writes.md).

**To avoid it.** Free some of the device's storage. Or, once `flush()` has returned, delete the store, which then fills again.

**Test.** `TestATabletThatSavesToManyKeysHaveFilledPullsAgain` is expected to fail.
