# Send a key in the query unless it is plain

2027-01-08. In force.

## The problem

nginx with `proxy_pass http://member/` decodes a path, merges its slashes and resolves its dots. So `depot put wagon//7` through it replaced `wagon/7`, though the client had escaped the slashes.
Other proxies strip a last slash or a `;parameter`, turn `\` into `/`, or fold case.

## The options

| option | for | against |
| --- | --- | --- |
| repeat the key in a header, and refuse a mismatch | covers any rewriting | such keys cannot be used behind the proxy; `..` reaches another route first; browsers still cannot name `.` |
| every key in the query | one form | a new client could not call an older member at all; every call parses a query |
| **plain keys in the path, and the rest in the query** | every key works everywhere; usual calls are unchanged | two forms |

Only the last was built. Plain means lower-case letters, digits, `-` and `_` between single slashes. A proxy that drops the query leaves an empty key, which is refused, and an older member refuses the parameter.
A rule that rewrites even plain paths is caught on reads, since each client checks the key in the answer. A write with no context and no read before it would still follow such a rule.

## Beside it

- An encoded body gets 415. Decoding it would need a second limit on its size, for no user that we know of.
- `If-Match` takes a weak tag, against RFC 9110's strong comparison. The tag is a hash of the record and not of the answer's bytes, so compression does not change what it proves.

**Tests.** `TestEveryClientPassesTheSuite/*/tidied_paths`, and those in `internal/api/proxy_test.go`.
