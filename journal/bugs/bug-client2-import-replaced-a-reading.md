# Client2: An import replaced a $max reading

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** A slip in a sheet hid an odometer's reading for good, while the import said that it had kept it as a conflict.

**Cause.** Import took any different value to make a conflict, but a `$max` or `$min` merges with it.

**Fix.** `?sources=true` marks such a field `extreme`. Import leaves it alone, as it does a counter, and says so.

**Test.** `TestAReadingWithMaxOrMinIsLeftAlone`.

**Cost.** One optional field in the API. A member of 2.0 does not send it, so the cure needs the member upgraded.
