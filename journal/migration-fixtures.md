# Test migration on folders that the real programs wrote

2027-01-08. In force.

## The problem

Migration must open what 1.0 and 1.1 stored, and no test opened such a folder. A folder that today's code writes in an old format
would share today's mistakes, and that code is being deleted.

## The choice

The old programs wrote [13 clusters of three](../internal/datadir/migrate/testdata/README.md), which take 890 kB. Building those programs in each test
would need the repository's history and QEMU, and would take minutes. Each scene with a rare event is kept twice, before and after it is stable, since migration must tell the two apart.

A rename needs two lives of one process.

| option | result |
| --- | --- |
| CRIU 3.17, on the process alone | It does not start on this machine's kernel: `Unexpected rt vDSO area bounds` |
| QEMU with `savevm` and `loadvm`, and no network | Chosen. Each life's folder leaves by the serial line, and the two meet outside the guest |

The first attempt at an unstable rename hung. After renaming, the resumed member saw that its disk was old, and waited for the member that was cut off.
The scene now starts it again with `--accept-stale-data`.

## How they were checked

`TestEveryFixtureUnpacksAndHasWhatItClaims` goes by files and answers alone. Two more checks were made once, with the old code:

- Each of the 39 folders and 39 backups was served by its own program, and gave the kept answer for every key.
- The store of 1.1 read five of the stable fixtures. Every watermark equalled its clock, `1.1-copy` had one stretch of copies, and `york` in `1.1-rename` had renamed a branch.

No fixture has a damaged range, an accepted loss, a removed member or a revoked token.
