# Read requests and frame answers ourselves

2027-01-10. In force.

## The problem

One core served a sixth of the reads that nginx does, and half of a read's time was outside its handler. [The lobby](lobby.md) already found each request's head, and then lent the connection to `net/http`, which read it again.
For each request that started a goroutine to listen for the client leaving, woke it again to stop it, made a context, moved the deadlines five times, and copied the answer's headers.
Keeping one client's bytes from reaching the next took 300 lines that depended on how `net/http` reads.

A loop of our own had been built twice, and removed twice ([once](http-loop.md), [again](lobby.md#what-lost)), for gaining a tenth. Both times it still parsed with `net/http`, or had two parsers.

## The design

- There is one parser. It fills an `http.Request` that the worker uses again, so handlers are still `http.Handler`s. Names, hosts and targets are checked by `httpguts` and `net/url`, and chunks are read by `httputil`.
- Once a request has been read, the connection's own goroutine waits for the next one's first byte. That is also how a client that leaves is noticed, so nothing is started or stopped.
- A head and a short body go out in one write, from the worker's buffer.

It differs from `net/http` in refusing a folded header and `CONNECT`, and in keeping no trailer.
A test sends 37 awkward exchanges to both servers and demands the same answers. Three fuzz tests demand that the two part any bytes alike, that we take no head which `net/http` refuses, and that nothing of one client reaches the next.

`fasthttp` was [turned down before](http-loop.md#what-lost), for reasons that still hold: it has one size of buffer for every connection's headers, and every handler would need rewriting.
