# C2: A full resync removed a sibling that nobody had replaced

2027-01-05. Fixed. Found by an independent review of causality in release 1.0.

**How it showed.** While a record was half way in, the asker gained a key just before it: by a write, or by a restart that undid some trimming. The record then lost the siblings of its earlier pieces, at that replica, for good.

**Cause.** The asker passed over the new key as one that the sender lacks, which cleared its place in the split record. It took the next piece for the whole.

**Fix.** Nothing is passed over while a record is split. Such a key holds only own writes or a tombstone, and may stay as it is.

**Test.** `TestAKeyThatAppearsBeforeASplitRecordCostsItNoSibling`. It cost nothing.
