# What a second reading of roles, sign-on and schemas found

2027-01-08. In force.

A model that had written none of [roles](roles.md), [sign-on](sign-on.md) or [schemas](schemas.md) read them, and then used each kind of token against real members and an edge on loopback. Times are from one core of a busy shared machine.

## What was wrong

Each has been fixed, and has a test.

| fault | cure |
| --- | --- |
| An indexed query's cursor was as long as the last entry passed, whoever owned that. A token for `pay/york/` moved a value of its own, and found a salary at Leeds exactly in 20 steps | A full page's cursor names its own last item |
| A watch that resumed with other readable keys said no `reset`. The clients resume unseen, so a mirror lacked the changes made while its role was narrow | Events' IDs have a digest of those keys |
| A schema with a 20 KB name above 4,000 subschemas made a site's first write take 15 s and 390 MB | Its paths are limited in all |
| Four patterns of wide ranges under `(?i)` made that write take 4.5 s, and forty of `\pL` 1.6 s | Classes are priced before they are parsed |
| A draft 4 `enum` of numeric arrays made it take 3.3 s | Numbers are limited |
| Any reader could have `/v1/validate` spend 2.9 s on a deep document, or 216 MB on one of 3 MB | The path is spelled once, and the size is limited |
| `uniqueItems` of numbers with exponents took 220 ms, against a limit of 100 | They are priced as elsewhere |
| Under a schema, no field could be removed from a document that is read in part. The exemption asked for a tombstone, which no patch is | It looks at the patch's fields |
| The cache of resolved roles was bounded in tokens, and not in their prefixes | It is emptied at 131,072 prefixes |
| A crash could take back the reason for which `edit` was refused a last field | The refusal waits for the sync |
| `depot token revoke` called a provider's token mistyped | It points to `issuer block` |

Two other cures were rejected on paper. Padding a cursor hides nothing unless every one is as long as the longest entry. Sending `reset` as the role changes misses a client that is away then, or whose renewed token has other groups.

## What held

- Eleven pairs of a token and a site made 892 calls each, with odd prefixes and bounds: scans, conflicts, queries, counts, groups, the feed, multi-reads and administrators' lists. No answer had another's key or value, and nor did an export. Digests counted only their own.
- 43 odd claims and headers widened no prefix and gave no other role. `typ` and `cnf` are ignored, and only `false` or `"false"` says that an address is unverified.
- An administrator who was blocked while a body came was refused.
- Three members and an edge took 101,386 writes with providers' tokens in 100 s. Meanwhile one was killed or paused 25 times, the role changed about every 4 s, and about 270 people were blocked. Every site ended with all 31,524 accepted writes and none of the 69,140 refused. In 47,406 probes, no site let in a person whom it had shut out.
- In that run each of the three clients mirrored a prefix at a member and at the edge, with tokens that lasted 3 s. All six mirrors ended exact. A second run, after the last change, gave the same verdicts.

No tablet was run, though an edge's own token, which is of the same kind, was tried.

## Cost

Each figure is the member's processor time against that for a token with no role and no prefix: the median ratio of turns taken in random order. The target was 1.10.

| call | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| read of 200 bytes, with a role | 1.02 | 1.04 | 0.99 |
| the same, with a provider's token of 1,020 bytes | 1.13 | 1.09 | 1.04 |
| the same, with the cluster's token of 1,016 bytes and no role | 1.14 | 1.07 | 1.08 |
| count of 200,000 across three prefixes, values scattered, by binary search | 1.17 | 1.19 | 1.19 |
| the same, by a trie | 1.06 | 1.06 | 1.06 |
| that count with five values, by binary search | 1.04 | 1.04 | 1.04 |
| the same, by a trie | 1.03 | 1.10 | 1.08 |

So a provider's token costs what its length does, and was left alone. The binary search tried the last entry's prefix first, which helps only where many entries share a value. The trie is a little slower there, and was chosen for its better worst case.

## What was left as a limit

| limit | why |
| --- | --- |
| A query's time and pages depend on others' entries in its index | They lie between its own, in the order of their values |
| An edge validates under its write lock | The costliest batch tried held other writes for 0.5 to 0.7 s, and reads for under 20 ms |
| 1,700 references to subschemas with an `$id`, under an unknown keyword, take 1.2 s to compile | A limit on references that cured it would refuse large ordinary schemas |
| The feed gives no sign that a role has changed | Its only sign is `position_gone`, which would stop an archive at each change |
| Any issuer can give any role | The interface has no list of an issuer's roles |
