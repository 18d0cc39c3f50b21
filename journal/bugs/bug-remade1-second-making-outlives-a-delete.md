# Remade1: An edge's write that is made again outlives its delete

2027-01-08. Fixed.

**How it shows.** A cut-off home makes an edge's write, is backed up, and loses its disk. The edge has the write made again, and the backup is then restored.

- If the edge never saw the first making, that comes back though the second has been replaced.
- If a client of the home had deleted the first making, the second stays though the delete has come back. It makes no difference what the edge saw.

**Cause.** The two makings have one label and two dots, and members remove versions only by dot.

**An earlier, partial cure.** The edge noted the dot of each making that it saw, and the next making banned that dot. It has been deleted.

**Fix.** [The first making wins](../first-making-wins.md), and whoever replaces a later one bans its label.

**Tests.** `internal/sim/edges/remade_test.go` and `makings_test.go`.

**It needs no backup.** [The recorder](../check-of-queries-and-edges.md) saw a crew read the first making at the home, and remove it at another member with that context. The answer was 200, and the second making stayed at every member. `TestAContextThatSawALostMakingRemovesTheNext`
