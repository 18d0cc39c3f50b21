# One cluster format, pinned everywhere before it is used anywhere

2027-01-05. Replaced by [one format](one-format.md).

**The problem.** A change of protocol partitioned the cluster until its last member was upgraded, and the runbook said to do all 600 in one
sitting. Depots are away for hours, so that cannot be done. A change to the store's format was made at the first start, and could not be undone.

**What was taken from others.** Pebble has one format major version, in the name of a marker file, which only its caller raises. CockroachDB has one
cluster version, which it raises at every node before it uses what that version brings. We have both: one number for the wire, edits and the disk.
Separate numbers would not help, since an edit is encoded once and then stored and relayed as it is.

**Options.** These were reasoned out, and only the last was built.

1. *Negotiate on each link, and nothing more.* It fails for edits: a relay would have to translate them for an older neighbour.
2. *Use a format once every member's last report says that it reads it.* A depot that reported the new release, lost its link and went
   back would return to a cluster that it cannot join. A report of what a member runs is no promise. Also, the last member to be upgraded would
   end everybody's way back, by accident. This option is now a mutation, which a story catches.
3. *Keep versions and votes as records in the roster.* Each start of a new release would make an edit, and so an origin, at each of 600 members. A record
   would also outlive the disk that it spoke for.
4. *Two steps, carried by the reports that members already send.* An operator pins one member. A pin is a marker on the disk, which older
   programs refuse. Members that hear of a pin take it too, and whoever sees all pinned uses the format. It adds about 15 bytes to a report, and no message.

**Why the handshake carries the format in use.** If two new programs simply agreed on the newest format that both read, an empty disk could take in new data before
it was marked, and an older program could later open it. So each end offers the formats from the one that it uses upwards, and they take the lowest in common.
An end that is behind marks its folder before it reads a frame, and closes its older connections. That one rule covers new members, wiped
and restored disks, and members that nobody was waiting for. Its price is that every link is made afresh once.

An empty folder offers every format from 1, even those that its program has dropped. The first design began at the program's oldest,
and a program two releases ahead would then have talked a cluster into moving on.

**What remains.** A pin is lost with its disk. If a member pins, is given an older disk and an older program, and is not heard again before the
last member pins, the cluster moves on without it. It is then refused by name, keeps its edits, and delivers them once it is upgraded.

**The test.** There is no second release yet, so the build tag `nextformat` makes one. Its format 2 puts a tag that 1.0 rejects on every stored
value, and inverts every byte between members. `depot-lab check --upgrade` moves members between the two programs, on top of its usual faults.

Each run had 8 members, a minute and 500 requests a second. The first was reported broken because the checker could not read a new field in the answer to a put, which
had nothing to do with upgrades. With that mended:

| run | upgrades | went back | refused to go back | verdict |
| --- | --- | --- | --- | --- |
| seed 1 | 12 | 4 | 14 | every promise kept |
| seed 2 | 13 | 5 | 14 | every promise kept |
| seed 3, with flipped bits and two members behind NAT | 11 | 3 | 13 | every promise kept |
| seed 1, with a newer program that writes its values in the new format at once | 12 | 4 | 14 | **broken,** as it should be: 435 undecodable answers, and replicas that differed |
| seed 1, with one that speaks the new format at once | 9 | 4 | 0 | **broken,** as it should be: the members never agreed |

Seven mutations of R25 are each caught by a named test. The reconnection at the moment of finalizing has not been timed at 600 members.
