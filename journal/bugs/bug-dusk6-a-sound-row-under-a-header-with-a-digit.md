# Dusk6: A sound row stops an import under a header that has a digit

2027-01-10. Open. Found by an independent tester, a model, that was trying to break [Ticket8's fix](bug-ticket8-a-header-with-a-year.md), which caused it.

**How it showed.** The row `1001,wagon,depot,York,5200` under `wagon,kind,at,depot,km2026` stopped an import (G40).

**Cause.** It has the key's name and one more, as a second header would.

**Why that fix stays.** Without it such a header sends later rows under wrong keys, in silence. This stop names its cause, and `--keep-headers` ends it.

**Test.** This bug's scene is expected to fail.
