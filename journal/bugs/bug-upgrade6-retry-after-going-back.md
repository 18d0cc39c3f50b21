# Upgrade6: A retry at a member that has gone back to 1.0 gets another context

2027-01-06. Replaced by [one format](../one-format.md).

**How it showed.** Found by the promise check: `depot-lab check --upgrade --seed 582433973`, from release 1.0, fails `retries`. A member of 1.1 set a counter, went back to 1.0, and was asked again. The dot was the same and nothing was written twice, but the context had one flag less.
Later plain patches of such a document show it too (seed 633248160), as does any write whose context says that its line of ancestors is not whole. So every check of an upgrade from 1.0 fails `retries`.

**Cause.** [Upgrade5's fix](bug-upgrade5-counter-set-twice.md) put that flag into contexts of format 1. Release 1.0 drops it as it reads the record of the write, and cannot be changed.

**Why the fix stays.** Without the flag a counter reads wrong, which is worse. Leaving it out of a write's answer alone would bring that back for every client that carries such a context.

**Test.** `TestARetryAtRelease1GetsTheContextOfTheFirstAnswer` is expected to fail. It stands in for 1.0 by dropping the flag.
