# Time release 2.0 on 600 real members

2027-01-08. In force.

**The question.** Do 600 members, each with a core of its own, meet the table: p99 300 ms, 1 s in the worst ten seconds, and 500 ms at 50,000 edits a second? One machine has 32 cores, and the fleet model has no disks.

**The questions for a rehearsal.** [The last one](sixty-members-for-version-2.md) left three, which need the plane's 57 members with full stores.

1. Did it collapse because the network's tunnels ran on the members' cores? Twenty machines of four cores, with three members each, leave a core for those.
2. Were its saves of 2 s the disk's, the host's or the member's? Each machine now logs its pressure and its disk every second.
3. Do 40 million documents and an index fit the machines, and what do they cost?
