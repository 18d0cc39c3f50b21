# Clients28: Go's watch hung on a stream that had gone silent

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on real processes. Behind a proxy that kept the client's side open when the member died, `Watch` and `depot watch` missed every later change, with no reset and no error.

**Cause.** Neither the headers nor the stream had a deadline, as they have in Python and JavaScript.

**Fix.** A watch reconnects after 45 seconds with no byte, which is three keep-alive comments. The time that its consumer takes is not counted.
An independent tester of the fix found that over HTTP/2, which a gateway may offer, it reconnected on the same dead connection. The client now speaks only HTTP/1, as it did whenever it had a CA.

**Test.** `TestAWatchLeavesASilentStreamAndNoOther`, `TestAGatewayIsNotOfferedHTTP2`. They have no mutation, since those reach only `internal`.

**Cost.** A watch with `NoRetry`, or `--retry-for 0`, now ends with an error if its member is paused for that long.
