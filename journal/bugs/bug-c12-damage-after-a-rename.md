# C12: Damage after a rename brings back a deleted value

2027-01-05. Fixed. Found by an independent review of causality in release 1.0.

A bad bit in the table that a rename had written uncovered versions under their old names. The repair kept every remnant that the peer's clock did not cover, and no clock covered those.

A repair now keeps no version that the replica's own clock does not cover. `TestDamageAfterARenameBringsNothingBack` shows it. It costs nothing.
