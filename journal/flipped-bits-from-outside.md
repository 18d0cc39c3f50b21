# Flip bits in the outside check without excusing a write

2027-01-05. Replaced by [one outside checker](one-outside-checker.md).

**The problem.** Every acknowledged write with one good copy must survive a flipped bit. [The outside check](outside-check.md) cannot see where copies are, so after a flip at a random moment it cannot tell a bug from a write whose only copy was hit.

| option | what it would cost |
| --- | --- |
| treat a flip as a lost disk, and excuse that member's recent writes | A member that dropped all its offline edits for one bad bit would pass. That is one of the defects to be caught. |
| flip only bytes that were on the disk at the last survey | With the check's tiny log, those files are gone within moments. |
| **hold the load back until a spared member has the same clock digest, and then flip anything** | The load pauses for a moment at each flip. No write is excused. |

We chose the last. The flip comes at a calm moment, but a flip does nothing until it is read, and most episodes go straight on to a cut or a kill under full load. Damage to an only copy is left to the simulation, which can see inside.

## The first runs

| code | run | result |
| --- | --- | --- |
| `174ae7b`, as a control | `--uncallable 3 --seed 2 --duration 30s --phase 15s` | **failed,** as it should: an uncallable member's writes never left |
| with the first repair of ranges | the same | all kept |
| the same | `--flips --seed 1 --duration 40s --phase 10s`: 17 flips | all kept |
| the same | `--flips --uncallable 2 --seed 11 --duration 4m --phase 10s` | **failed** in its seventh phase |

In that failure one bit was flipped just after a survey, when seven members had good copies. The member was then cut off, and took writes. They had to leave by a state delta, which named its hole, so all eight members
got that hole and waited for an operator. No write was lost, but the keys did not come back by themselves. [Two changes to the repair](range-repair.md#holes-that-spread) followed.
