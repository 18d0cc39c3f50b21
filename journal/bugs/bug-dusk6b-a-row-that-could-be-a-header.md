# Dusk6b: A sound row of codes stops an import under a header that has a digit

2027-01-10. Open. Found by the model that fixed [Dusk6](bug-dusk6-a-sound-row-under-a-header-with-a-digit.md), of which it is the remainder.

**How it shows.** The row `W-1,wagon,depot,York,B7` under `wagon,kind,at,depot,bay2026` stops an import (G40). `--keep-headers` ends that.

**Cause.** It has the key's name and one more, and its other cells could be headings such as `Q1`.

**Why no rule is exact.** A record and a joined file's header can be the same text. A header that is taken for a record sends later rows under wrong keys, in silence, so the doubtful case stops. Dusk6 has the narrower rule that was rejected.

**Test.** `TestARowOfCodesIsNoHeaderThoughTheHeaderHasADigit` is expected to fail.
