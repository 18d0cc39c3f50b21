# Validate a client's patch where it is taken, and price the work first

2027-01-08. In force.

**The problem.** `{"kind": 17, "inspect_due": "banana"}` was taken as a part. A schema must stop that at a depot with no link, refuse nothing that another site has acknowledged, and not make writes slow.

**Where.** The API gives each patch its key's schemas, and the draft calls them with the patched document. That is inside the step that orders a key's writes, so eight writers at one member drew exactly 100 of 100 pads. Replication, an edge's push and a salvage never pass the API, so they cannot be refused. A retry finds its first answer before any refusal.

**What is judged.** These were settled on paper.

| case | chosen | rejected |
| --- | --- | --- |
| a document that is already invalid | its next patch must mend it | Refuse only new faults: two validations, and no clear meaning under `oneOf`. It would spare a crew that adds a note to an overdrawn count |
| a field in conflict | the patch's value, or else the newest | Leave it out, as a read does: `required` fails, and a stale context hides any value. Try all combinations: exponential |
| concurrent declarations | all apply | The latest wins: it allows what the other refused |
| a writer who may not read | its operators count at their worst | The true result: twenty refusals would show it a count |
| a tablet | no check | The client has no dependencies, and a second validator would disagree with the first |

**Bounding the work.** The library, santhosh-tekuri/jsonschema, cannot be interrupted. A limit on the schema's size is not enough: eighty definitions that each refer twice to the next apply 2^80 subschemas. So a declaration is refused if too much could apply to one value. Nor is that enough, since a document may have half a million values. So each validation is first priced, by a walk that stops at the limit. One that is priced over a millisecond runs without a member's write lock. An edge judges every write under its lock.

`go test ./internal/schema -bench Costliest` validates the largest document that is allowed, for ten of the worst schemas. In three runs on a busy machine the slowest took 160 ms, against a price of 100. The most that one allocated was 80 MB. With the first prices those were 345 ms and 292 MB: exponents and missing names had been too cheap.

**What the library needed.** Its default loader reads files, and its exact arithmetic has no limit on an exponent. Three keywords are replaced, and a test holds them to the library's verdicts on 40,000 random cases:

- `uniqueItems` hashes neither signs nor nesting, so by its code it can be quadratic.
- `propertyNames` gave a wrong path, which a test found.
- `items` keeps an error for every item. Stopping at the first took one refusal from 147 ms and 82 MB to 35 ms and 15 MB.

**Cost.** One member on one core of a busy machine, with its folder in memory, and 16 writers of new documents of five fields. The kinds of call took turns, 60 times in each of six runs.

| the member's CPU for a patch | best | worst |
| --- | --- | --- |
| with a schema under another prefix | -4% | +6% |
| with a schema | +7% | +22% |

| `depot import` of 100,000 rows, three runs | best | worst |
| --- | --- | --- |
| no schema for their prefix | 2.4 s | 3.3 s |
| all valid | 3.9 s | 4.7 s |
| 1% invalid | 6.0 s | 6.6 s |
| all invalid | 3.0 s | 3.5 s |
| `--dry-run`, 1% invalid | 1.0 s | 1.6 s |

**Import.** A dry run cannot read the schemas without `admin`, so `POST /v1/validate` does it. A real import uses the same call to find all the bad rows of a refused batch. An import began a document of several lines with `{}`, which `required` refuses; it now begins with those lines merged.

## Later: a limit in proportion to the document

2027-01-09. A flat limit of 100 ms let a schema spend all of it on 1.5 KB. It is now 10 ms and 80 ns a byte, and a schema is refused if one value of each of its properties would pass 10 ms.
That alone would have refused ordinary documents, so two prices were brought nearer the truth:

- An item whose subschema has only a type and bounds is compared as a float, where that is sure to be right. An array could have 45,000 checked numbers, and can now have 200,000 or more.
- An anchored pattern is priced by the threads that it can have. `^.{1,1000}$` on 1,000 bytes had cost 20 ms.

Compiling is quadratic in the library, so the limits on a schema's text were cut to a quarter, and those on patterns to a half. A change to one schema no longer compiles the others again.

`go test ./internal/schema -bench 'Costliest|Compile'`, on two cores of a busy machine:

| the worst of the benchmark's schemas | before | after |
| --- | --- | --- |
| a document of under 2 KB | 189 ms | 17 ms |
| 75 KB | not measured | 26 ms |
| the largest allowed | 189 ms | 125 ms, at 1 MiB |
| compiling | 1,057 ms | 94 ms |

A schema with 1,025 to 4,096 objects is no longer taken, and nor is an array of over about 4,000 numbers that need exact arithmetic, as for `multipleOf`.
