# Client5: Python's update stored {} for inc(None)

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** A count and an odometer were replaced with `{}`.

**Cause.** The diff took the operator for an object, and dropped its null member.

**Fix.** An operator is sent as it is, and the member refuses it. Go had the same fault with a map, and now refuses it.

**Test.** `missing operands` in `TestEveryClientPassesTheSuite`.

**Cost.** None.
