# A1: Reads pinned their request lines in memory

2027-01-05. Fixed. Found by an independent review of the API and the clients in release 1.0.

**How it showed.** With a read-only token, 1,000 reads that spelled `?limit=1` with a million zeros took an empty member to 1,197 MiB. Revoking the token freed nothing.

**Cause.** A key was a substring of its request line, so a cache that kept the key kept the line.
There was a twin that needed no token: `net/http` keeps an idle connection's last method, which is a substring of that line too.

**Fix.** Keys are copied where they leave the request. A connection whose request line has over 12 KiB is closed after its answer. The same reads now leave the member at 32 MiB.

**Tests.** `TestAReadKeepsNothingOfItsRequestLine` and `TestAnIdleConnectionKeepsNothingOfALongRequestLine`.

**Cost.** One small allocation for each request.
