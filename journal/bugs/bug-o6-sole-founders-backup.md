# O6: A backup from when the founder was alone answered at once

2027-01-05. Fixed. Found by an independent review of the operator's procedures in release 1.0.

A cluster was founded with one member, backed up, and grown. Restored from that backup, the founder found no other member in its roster, and declared itself whole. It showed deleted records, and took revoked tokens. This is also the first half of K6.

A disk that knows it is old may have forgotten members, so it now waits for one to call, as an empty disk always did. `TestAnOldDiskDoesNotBelieveThatItsMemberIsAlone` shows it.

The cost falls on a true cluster of one, whose disk looks just the same. After a restore, a move to another machine or a damaged log it must be started once with `--accept-stale-data`, and its status says so.
