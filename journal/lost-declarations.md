# Salvage a declaration as a concurrent version, and suspend sign-on if blocks are given up

2027-01-09. In force.

**The problem.** A recovery could let in a person who had been shut out. Three stories in `sim/edges/lost_declarations_test.go` showed it:

- A salvage skipped every reserved key. A block, a narrowed role or a schema that only the folder had was dropped in silence.
- After every member had been restored, salvaging the newer folder did not bring the block back, for the same reason.
- A give-up emptied some of the blocks, and left the issuer. Those people could sign on at once.

**Salvage.** These were compared by argument.

| option | what goes wrong |
| --- | --- |
| Only warn | The person is let in until somebody reads the warning |
| Treat a declaration as any record | A folder's unblock replaces the block, though a later block may be on a disk that is lost. A key in doubt is only listed, and an import cannot write it |
| Write the folder's version beside the cluster's | Chosen. A lost widening or unblock must be made again, and the salvage names each |

Concurrent versions already allow only what each does, so this needs no rule of its own, and is as safe for a forked or given-up key as for any other.
A role or an issuer of which the cluster has no version is printed and not written, since nothing would narrow it.

**Give-up.** A lost role or issuer grants nothing, but a lost block grants something. So a give-up that touches the blocks writes a concurrent delete of each issuer, before it begins the generation. The issuer's keys can still be read, and it works once it is set again.
A spare copy of the blocks, as the schemas have, was rejected: it is written only when a call next needs them, so it can lack the last.

**What is left.** If every member is restored and no newer folder survives, later blocks are lost with every other later write. That needs `--accept-stale-data`. A schema that is given up, and that no folder can read, must be declared again.
