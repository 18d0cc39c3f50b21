# Stall7: A request with large headers is closed with no answer if it gets no turn

2027-01-09. Fixed. Suspected by an independent tester of release 2.0, a model, and reproduced in a test.

**How it shows.** At the default memory, 32 requests with large headers may be under way at once. Another waits for 15 seconds, and is then closed with no 503. It has had no effect. Other requests are served meanwhile.

**Cause.** The turn bounds the memory of headers, and so lasts for the whole call, unless that becomes a stream. The wait is in the socket, beneath TLS, where no answer can be written.

**Fix.** The socket notes that it missed its turn. The connection then writes a 503 `overloaded` itself, above TLS, and discards what is still arriving for up to a second.

**Test.** `TestALargeHeaderThatGetsNoTurnIsAnswered`.
