# Stamp each table, so that one cannot pass for another

2027-01-04. In force.

A block's checksum covered its place in its file, but not which file. A table under another's name, or a block that a disk had put into the wrong one, would have been read as
sound, and could have brought back a replaced value. Since `b97af5e` each table has a random stamp, which is in its checksums and in the manifest. Tables without one are still read.
