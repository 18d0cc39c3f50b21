# Lead14: An empty DEPOT_TOKEN had every right

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the command line.

**How it showed.** A job read its token from an empty file, on a machine with `DEPOT_CLUSTER`. It wrote as the authority.

**Cause.** An empty variable was taken for a missing one.

**Fix.** It is refused, with exit code 6.

**Test.** `cmd/depot/testdata/tokens.txtar`.

**Cost.** A script that emptied the variable on purpose must unset it.
