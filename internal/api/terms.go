package api

import (
	"net/url"
	"slices"
	"strings"
)

// Terms are the query parameters of a request, and its headers that set a condition
// or ask for a guarantee. A route lists those that it understands. Any other is refused,
// since to ignore one would answer 200 to something that the client did not ask.
type terms []string

// isTerm reports whether a header changes what its request means. A session
// is left out, because clients send their latest with every call.
func isTerm(header string) bool {
	return header == "If" || header == "Content-Range" || strings.HasPrefix(header, "If-") ||
		strings.HasPrefix(header, "Depot-") && header != sessionHeader
}

// parseQuery refuses a damaged query. [url.URL.Query] would drop a damaged prefix,
// and so turn a narrow scan into a scan of everything.
func (c *call) parseQuery() (err error) {
	if c.r.URL.RawQuery == "" {
		return nil
	}
	if c.parameters, err = url.ParseQuery(c.r.URL.RawQuery); err != nil {
		return badRequest.with("bad query: %.300s", err.Error())
	}
	return nil
}

// checkTerms refuses a request that has terms beyond the route's.
func (c *call) checkTerms(rt *route) error {
	for name := range c.r.Header {
		if isTerm(name) && !slices.Contains(rt.headers, name) {
			return badRequest.with("this call does not understand the header %.100s", name)
		}
	}
	for name, values := range c.parameters {
		if !slices.Contains(rt.query, name) {
			return badRequest.with("this call does not understand the parameter %.100q; it takes %q", name, rt.query)
		}
		if len(values) > 1 {
			return badRequest.with("send the parameter %s once", name)
		}
	}
	return nil
}
