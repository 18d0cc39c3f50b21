# Settle many conflicts at the replica, and not in the command

2027-01-10. In force.

A long cut leaves thousands of conflicts. `depot resolve --prefix` settled them by a rule, but it did so itself, from scans and batches, so a program could not.

| option | |
| --- | --- |
| The same logic in each client | Three more copies of the rules, with their exact numbers, ties, nested conflicts and seals. |
| **One call, `POST /v1/resolve`** | Chosen. The command is now its client, and its own copy has gone. The call makes the batch that a client would have sent, so rights, schemas and seals need no case of their own, and an edge can answer it. |

It has two costs. A page may split into several batches, so no idempotency key covers it: if its answer is lost, the repeat lacks what was settled, and only [the history](archives.md) then says what was dropped. And decisions now come with documents first, where the command had merged the two kinds by key.

Neither way was timed.
