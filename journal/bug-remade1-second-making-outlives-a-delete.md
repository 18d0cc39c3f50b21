# Remade1: An edge's write that is made again outlives its delete

2027-01-08. Open.

**How it shows.** A cut-off home makes an edge's write, is backed up, and loses its disk. The edge has the write made again, and the backup is then restored.

- If the edge never saw the first making, that comes back though the second has been replaced.
- If a client of the home had deleted the first making, the second stays though the delete has come back. It makes no difference what the edge saw.

**Cause.** The two makings have one label and two dots, and members remove versions only by dot.

**What is cured.** The second making bans the first, if the edge saw its dot. That ban once covered only the patch's scopes, so a `$max` or a `$min` came back.
An edge knows both makings by one name, so it then hid the second's other fields too. The edge now names the dot among its thins, and the home bans
the whole of any lost version that a write thins away.

**The likely cure.** An edit that removes a labelled version would ban its label. Such a ban must outlast every backup and outbox, and nothing yet says when it could be trimmed.

**Tests.** The last two in `internal/sim/edges/remade_test.go` are expected to fail.

**It needs no backup.** [The recorder](check-of-queries-and-edges.md) saw a crew read the first making at the home, and remove it at another member with that context. The answer was 200, and the second making stayed at every member. `TestAContextThatSawALostMakingRemovesTheNext`
