# Trace the last leads of the new core, and play fresh schedules

2027-01-08. In force.

## A fork that nobody reported

Seeds 7700415 and 7700331 of the troubled reverts lost writes in every play, and no member said anything. In both, a machine has three lives, and the third loses its store and is refilled.
It then has no hashes of its own origin, and sends a state delta to the only holder of another life. That joins two branches, which is a [stated limit](../docs/promises.md#what-is-not-promised).

The silence was a bug. The asker kept its unjudged head, but showed it only to the machine, and dropped it once that could not judge it. Other members had the hashes all along.

- The head is now shown to every member that keeps the origin's hashes, and is kept until it is stable.
- That alone did not help. The fork was found, and was forgotten again once the head was stable. A head that has shown a fork now stays.

`TestAForkIsFoundThoughItsMachineHasLostItsHashes` plays both seeds. Asking those members before the state delta would also have saved the writes. It was not built, since each such transfer would then wait for any that is away.
