# Keep a digest of a tablet's idempotency keys at the members

2027-01-09. In force.

A page may repeat a keyed save for 30 days. An eviction took the keys with the store, so [a repeat counted twice](bugs/bug-app9-keys-after-eviction.md).
Only the last option was built. The others were rejected by argument.

| option | why not |
| --- | --- |
| answer `OutcomeUnknown` for unknown keys, as a member on a new disk does | a member's doubt lasts ten minutes. A tablet's would refuse every keyed save for 30 days |
| a second copy in other storage of the browser | an eviction takes all of a site's storage |
| name a stream after the key, so that its receipt refuses the repeat | a receipt, and a running sum of each counter, would stay for good for every save |
| list the keys in the stream's receipt | each operation rewrites the receipt, so the bytes grow with the square of the saves |
| send the keys in the hello | a line that is often cut might never carry it whole |
| **one reserved record for each keyed save, read in pages** | chosen |

The record is written in the operation's own batch, so a member has both or neither. Its value is 32 hexadecimal digits: hashes of the key and of the request.
Raw bytes were a mistake: a few digests began like an envelope, and their streams never left.
Its key has about 55 bytes and the edge's name, and begins with the maker's time. Each keyed push deletes a few that are over 30 days old.
A repeat gets the first `dot`, and a context that is refused as any of the evicted store's is.

What remains:

- A new store learns only what its parent has. So it [chooses that with care](where-an-empty-edge-fills.md).
- A store that is restored from a backup of the device [does not read the list again](bugs/bug-kiosk10-a-restored-tablet-makes-a-repeat-twice.md).
- The last 30 days of records stay for an edge that never makes another keyed save.
- A member whose clock is over 30 days ahead deletes them early.
