# Mirror documents' states into PostgreSQL, a page to a statement

2027-01-10. In force.

Head office wants SQL. The table must be exact through kills, gaps in the feed and a change of member, at 25,000 edits a second with a lag of 2 s at p99.
The rules are at the top of `internal/cli/mirror/mirror.go`. Members need no change.

## Choices

| rejected | why |
| --- | --- |
| Apply patches in SQL | It repeats the merge, a repeat would count an increment twice, and a state delta has no patches. |
| Have the member keep its log for the mirror | A stopped mirror would fill a depot's disk. A gap costs a scan instead. |
| A transaction of several statements for each page | A paused mirror would hold the lock that its successor needs. |
| Save only the position | Rows show the present, which may be past it. A disk that is put back to between the two accepts the position, and a row stays wrong. The test `an old disk is noticed` fails without the session. |
| Let any connection raise the step | An old mirror that connects again would take the table back. |
| Find what `jsonb` refuses by a pattern | It must follow the server's limits. The mirror writes the page, and halves it only if that fails. |
| Take turns between the feed and a scan | The feed would have half the time, and lose its position under load. The scan goes on only when the feed has caught up. |
| Use any table of that name | A scan deletes the rows that it does not know. |

The driver is pgx, which the lab had already. It adds 5.6 MB to an unstripped build, and 22 KB to what every start allocates.
Its error for a malformed URL quotes the URL, so that error is dropped. A password with a bare `/` parses as a database's name, which errors do show, so such a URL is refused.

Giving up damaged keys, or narrowing the mirror's token, puts nothing in the feed. Neither is tested, and the guide says to give `--rescan`.

## Figures

`go test ./cmd/depot -run '^$' -bench Mirror -benchtime 1x` runs one member, the mirror, PostgreSQL 18 and the load on one machine, and then checks every row.
Half the edits go to a hundredth of the documents, and each is an increment. The machine was busy, the disk was in memory, and PostgreSQL did not sync: a real disk adds a sync to each page.

The reader is one loop, so the member is idle while a page is parsed. That was the worst gap. These are three runs of each, in turn, on three cores with 200,000 documents:

| parser of the feed | backlog, edits a second | mirror's µs an edit | member's µs an edit |
| --- | --- | --- | --- |
| `Client.Changes`, with `encoding/json` | 26,500 to 34,600 | 14 to 16 | 24 to 27 |
| **Only the fields that are needed, with go-json-experiment** | 36,400 to 42,100 | 8 to 9 | 24 to 26 |

The member's reads now bound it. To read the feed without documents, and those in parallel, would use more of a member's cores. It was not built.

On three cores the load itself reached only 19,000 to 21,900 edits a second. These runs had seven, 300,000 documents, and 20 s of load:

| run | edits a second | median lag | p99 | backlog, edits a second | scan, documents a second |
| --- | --- | --- | --- | --- | --- |
| 1 | 25,001 | 0.05 s | 1.20 s | 32,900 | 22,700 |
| 2 | 23,312 (the load fell short) | 0.76 s | 1.24 s | 38,800 | 49,700 |
| 3 | 24,988 | 0.46 s | 0.95 s | 41,800 | 40,800 |

With `--once`, a first copy of 100 documents took 0.09 s, and one of a million 34 s. At that rate 40 million would take 23 minutes, which was not run.

One more trial sent SIGKILL to 194 mirrors in turn, during a scan of a million documents and 40,000 increments. The table's count and sum then equalled the member's.
