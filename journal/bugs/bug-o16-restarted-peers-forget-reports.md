# O16: Peers that had restarted did not expose a rolled-back disk

2027-01-05. Fixed. Found by an independent review of the operator's procedures in release 1.0.

A member that has made no edit is shown its rollback only by a peer that has heard it report more. Peers kept that count in memory, so if they had restarted too, it answered from the old disk for the whole of its catch-up.

Each member now keeps the others' counts in its node state, exactly, every five rounds and at a stop. Rounding them down would have hidden every small rollback. A peer that loses power forgets the last five rounds, as if those reports had not come.

`TestPeersThatHaveRestartedStillExposeARollback` shows it. While edits are being made, it costs a small write and its syncs every five rounds. Release 1.0 ignores the field.
