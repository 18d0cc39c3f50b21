# Bound a cut-off member's handshakes and the frames that it holds

2027-01-04. In force.

**The problem.** In `wide` with 1,000 members, the largest member passed its limit of 80 MiB.

We blamed the reports, which grow with the square of the members. But under load every member was at 55 MiB, and only the six that had been cut off went higher, when they came back.

- A cut-off member calls 83 strangers a round. The lab's links take a call and say nothing, as a proxy may, so 400 handshakes were waiting, which took about 10 MB more outside the heap than 128 do.
  Past 128 the oldest is now dropped (`125130e`).
- It can use few of the edits in each frame at first, and each that it kept held the whole frame: 9 MB in one profile. Those are now copied (`4c32695`).
- Reports are kept with a number in place of each origin, in about a third of the bytes (`9623e3b`).

The peak was 90 MiB at `d40eea9`, 83 with the last of these, 72 to 88 with the last two, and 75 with all (66 twice with the shorter waits).
