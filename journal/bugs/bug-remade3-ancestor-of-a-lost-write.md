# Remade3: An edge shows what a lost write had replaced, beside its own later write

2027-01-08. Fixed. The masks below left [Remade4](bug-remade4-ancestor-that-left-no-trace.md), and [lists of ancestors](../ancestors.md) have replaced them.

**How it showed.** `depot-lab record --faults all --seed 891790635 --duration 3m` failed B5 and B10 once. Edge e2 wrote A and replaced it with B, and edge e1 replaced B with C.
Their home lost all three. When e1 compared, A had been made again and B had not, so a scan at e1 showed A beside C. No data was lost, and it ended when B was made again.

**Cause.** An edge's write names only the versions that its client saw. C named B, and relied on B's having removed A. The home keeps that order, since it makes C only after B.
But the edge shows C all along. The overlay was right, and the tablet had the same fault.
A may also be a member's value that survived, an increment, or the edge's own write. The wrong answer lasts while the other edge is away, which may be hours.

**Cure.** When an install reports a loss, the edge *masks* each record in which a pending write replaces a missing write of another edge. The mask has what had gone from that write's own fields before the loss:

- the versions whose dots the old clock covered, and that the old record lacked
- likewise the writes of each stream up to the last lost label that the old view or the outbox shows, since a stream is made in order. Of the edge's own, only the earlier ones count
- the old record's offsets

Clients' reads and writes see the record under its mask. No overlay or push has the mask.
Masks are lifted once their writes are made. If one still hides something, a member's lost edit had removed that, and it is back for good.
The edge then refuses earlier sessions a second time, and a tablet sets `lostAt` again.

The wire is unchanged. An edge stores masks in a table that is otherwise empty, with one optional field in its state. A tablet has optional rows in `meta`.

| rejected on paper | because |
| --- | --- |
| Have C replace all the earlier writes of B's stream | It misses an A from anywhere else, and a mistake would lose data |
| Put off the install until B is made again | The whole edge would stand still while another is away |
| Keep showing the whole old record | It would tear the batches that arrive meanwhile |

The first masks (9c4e1d8d) covered the whole record. They hid other fields, and even the waiting write if a lost edit had replaced it.

**Tests.** `internal/sim/edges/ancestors_test.go`, and the story `ancestors` of `TestATabletInABrowser`. The recorder's judge is unchanged.
