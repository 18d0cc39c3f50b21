# Check release 1.1 against the list of promises

2027-01-05. In force, as a record of that release.

[The recorder](../docs/testing.md#the-recorder) and the outside check ran on commits `7a0d337`, `b27a0c5`, `282ef59` and `7759b72`, with each member its own process and nothing excused. All but three seeds were fresh.
Up to nine runs shared six cores, so most were short of processor time.

| | runs | failed | calls | faults | runs on the last two commits |
| --- | --- | --- | --- | --- | --- |
| `depot-lab record` | 53 | 13 | 871,268 | 1,735 | 9, which passed |
| `depot-lab check`, in each mode, and upgrading from release 1.0 | 9 | 1 | 667,197 | 637 | 2, which passed |

Apart from P14, no run gave a wrong answer, or lost a write beyond what the judge excuses for destroyed disks and accepted losses.

## Promises that are still broken

- **B7, B17, D33.** A disk image that is put back answers while it is cut off, in seeds 479292929 and 481056018. This is [P14](bugs/bug-p14-disk-with-no-trace.md).
- **B15.** One member still counted one tombstone after 300 quiet rounds, and waited for nobody (`--faults all --duration 5m`, seed 368706521). It had been restored from an old backup as a loss was accepted.
  That was seen once, and once at `12efe16`. It has since been traced, and fixed, as [Holes5](bugs/bug-holes5-uncovered-tombstone.md).
- **B9, D40, on a machine with no time to spare.** Of 355 surveys that needed no operator, 28 took over 20 rounds, and one of the outside check's took 24. Two runs took over 100 after the fault `stock`, and in one of them
  the delete of its 2,000 counters had no answer in 20 s (B16; seeds 981146829, 203964167). With cores to spare, one run of that fault agreed at once.
  After a lost dictionary an acceptance took up to two minutes, and often had to be repeated. With cores to spare and a small store it took under a second.

The README's other known issues were not met. Most need faults that these programs do not make.

## What else was found

- [Check1](bugs/bug-check1-read-only-during-a-start.md), which is fixed.
- Two runs reported that members with equal clocks did not agree. Surveys waited for the routine scrub that begins a minute after a start, and no longer do unless something has been damaged.
- Five runs took over 100 rounds to refill a disk with about 50 MB. The recorder's links of 15 ms carry about 4 MB a second, and its limit allowed nothing for the bytes owed. [The second check](second-check-of-release-1-1.md) changed that.
- The recorder excused every `outcome_unknown` at a damaged or replaced member, and sent it most writes with no key. It now marks first attempts, and excuses neither those nor the retry of a write that was answered since. None was refused in this way.
