# Crew9: An import over a slow line saved nothing

2027-01-09. Fixed. Found by an independent tester, a model, in the area of the clients and the command line.

**How it showed.** With its defaults, an import of 4 MB over 512 kbit/s exited with 7 and no row saved, every time (D54).

**Cause.** Eight chunks shared the line, so none crossed it within a call's 30 seconds.

**Fix.** The bytes in flight begin at one full chunk's. Each chunk that takes under five seconds allows as many more, up to `--parallel` chunks, and each slower one as many fewer.

**Not chosen.** Restarting the timeout while the request keeps leaving fails behind any buffer that takes a whole chunk. Smaller chunks would change the idempotency keys by which a second run knows a batch of the first.

**Test.** `TestTheChunksInFlightAreAsManyAsTheLineCarriesInTime`.

**Cost.** The first three rounds of chunks are narrower. One chunk still needs about 200 kbit/s, as the guide now says.
