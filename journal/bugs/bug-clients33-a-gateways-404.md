# Clients33: A gateway's 404 was taken for a missing record

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on real processes. Behind a proxy that had no route to the member and said so in JSON, `depot get` said that the key had no value. So did Go and JavaScript.

**Cause.** They looked only at the status and the type.

**Fix.** In all three clients a 404 is an answer only if it has a `Depot-Session`.

**Test.** `TestEveryClientPassesTheSuite`, in `gateways`.

**Cost.** Behind a proxy that strips that header, a read of a missing record is an error.
