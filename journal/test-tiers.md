# Give the tests tiers, and keep 38 mutations

2027-01-08. In force.

**The problem.** One command ran every test under the race detector. It took 17 minutes on 32 cores and 80 on two, and needed a browser, Node.js and Python.
The 812 mutations were patches of text in named files, so the suite failed whenever code moved.

## The tiers

These were measured once each, on pinned cores of a 32-core AMD EPYC whose other cores were busy.

| command | cores | wall time | processor time |
| --- | --- | --- | --- |
| `go test -short -count=1 ./...`, as `nobody`, with only `go` and `sh` on the path | 2 | 42 s | 72 s |
| the same with an empty build cache | 2 | 150 s (missed: the target is 120) | 282 s |
| `scripts/lint`, first run | 4 | 50 s | 171 s |
| `scripts/test`, with 90 s in which one failing test waited | 4 | 547 s | about 1,500 s |
| `scripts/test-race`, beside other tests | 4 | 396 s | 1,039 s |
| `scripts/test-package` | 2 | 83 s | 111 s |
| the 38 mutations, beside other tests | 4 | 223 s | 368 s |

`.ci/run` was not timed on 32 cores or on two, and `scripts/soak` was not run whole. The parts of `.ci/run` add up to about 3,100 processor seconds, or half an hour on two cores.
On 32 its length is that of its slowest packages: `replica` takes 105 to 115 s, and 360 s under the detector, both on four shared cores.

| change | what it gained |
| --- | --- |
| no race detector in `scripts/test` | the whole suite takes about 1,500 processor seconds. It took 80 minutes on two cores |
| `-short` leaves out real processes, browsers and about 60 slow tests, and samples the simulation | 1,446 processor seconds became 282, compiling included |
| the detector picks packages by goroutines, mutexes and atomics, and not by an import of `sync` | 1,878 processor seconds became 1,039. `document` has only a `sync.Pool`, and took 376 s |

**Where a test's tier is written.** Most test files were being rewritten, so a skip in each slow test would have conflicted. Each package's `short_test.go` sets `-skip` or `-run` from a list.
The stories and the schedules list what does run, so a new story never slows the short tier. A list of slow stories would have had 350 names: 342 of the 692 take under 0.3 s, and 30 s together.
The price is that a name which no test has any longer stays in its list unnoticed.

**What the detector no longer sees in CI:** most stories and schedules, and the command's scripts, whose members are the test program itself. `scripts/soak` has those.

**What failed.**

- Under `-short`, `rapid` draws a fifth of its cases and half its steps. Three model tests demand that some rare step was reached, and failed on some seeds. They run unchanged in the full tier alone.
- The small benchmarks drew a fresh seed. With 580027554 the two members that stay in `split` made about one edit a second, none in the sample, so there was no latency to print. The test now uses seed 1.
- The console went on saying "Saved" after its session was lost, if the read that followed the save was the one to lose it. That was a bug in the console. It is fixed, and has a test that forces the order.

## The mutations

| form | survives | verdict |
| --- | --- | --- |
| text in a named file | nothing but edits elsewhere | replaced; last in `884e4637` |
| marks in the product's code | everything | not built: the product would carry its own bugs |
| an operator on the nth `if` of a function | renamed variables | not built: after an edit it silently breaks something else |
| tokens in a named declaration, found anywhere in the module | another file, package, receiver or layout | chosen |

A rename of the function or of a matched variable still needs an edit, and a test says so.
Before, a mutation with no named test was tried against 1,300 schedules and then the suite. Each now names one test, so a catch takes seconds. All 38 were caught by the test that they name.
None was kept for the rules that release 2.0 deletes: R4, R12, R13, R15, R17, R21 to R23, R25 and R27 to R29.
