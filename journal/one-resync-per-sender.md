# A sender serves one full resync at a time

2027-01-04. In force.

The outside check was run at `d40eea9` in six other shapes than the standing one, with 6 to 28 members, for 16 minutes each: 8,970,034 operations and no wrong answer.
One shape missed the bound of promise 4, in one healing of 96:

    depot-lab check --seed 8102 --duration 16m --members 12 --phase 10s --link-mbit 4

It took 64 rounds against 53. The logs show two wiped members asking the same sender, 0.3 s apart, and each taking 17 s for what the link carries in 8.4. Nine others were sending no resync.

| option | |
| --- | --- |
| one transfer of any kind for each sender | A ten-minute resync would block the small delta that only this sender can give. |
| a sender tells its neighbours that it is busy | Too late for two that ask within a round trip, as members that start together do. |
| ask for a sender to oneself, then settle for sharing (`e43f5bc`) | Built, and **failed at the same healing,** with 65 rounds. We had guessed that chance chose badly. But the second asker was partly cut off, so that sender was probably all it could reach, half a second before the heal. |
| **one full resync for each sender, and the next asker waits** | Chosen. It ends no later than if they had shared, takes any sender that comes free, and is less code. An asker on a slow link can keep the only sender for long. |

While one of the best peers is only busy, an asker does not go on to worse ones: it would take an empty delta from another empty disk, again and again.
`TestAnEmptyDiskWaitsForASenderOfItsOwn` failed ten times of ten with the first design. With the second, the same command and seed passed at `f567190` and `9b468cb`, in 38 and 37 rounds at most.

Of the other shapes, one (seed 8103, a retention of 20 s and phases as long) kept every promise but was judged to show too little, since nobody had time to expire.
