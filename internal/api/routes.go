package api

import (
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"depotledger.example/depot/internal/api/admission"
	"depotledger.example/depot/internal/api/metrics"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/signal"
)

// A route is one method on one path. A path that ends in a slash is followed
// by a key or a name.
type route struct {
	method, path   string
	space          space       // of the keys that it names
	right          token.Right // empty if any token will do; outside /v1 none is needed
	query, headers terms       // that it understands
	name           string      // in the latency metric; empty for streams and probes
	handle         func(*call) error
	latency        metrics.Observer
}

const (
	keyPath    = "/v1/kv/"
	docPath    = "/v1/docs/"
	memberPath = "/v1/members/"
	indexPath  = "/v1/indexes/"

	readPath        = "/v1/read"
	queryPath       = "/v1/query"
	validatePath    = "/v1/validate"
	revocationsPath = "/v1/revocations"
	edgesPath       = "/v1/edges"

	// keyParameter names a key in place of the path, which a proxy may tidy: /v1/kv/?key=a%2F%2Fb.
	keyParameter = "key"
)

// keyedPaths are followed by a key.
var keyedPaths = []string{keyPath, docPath, filePath, heldPath, sealPath}

var writeTerms = terms{contextHeader, copiesHeader, ifMatchHeader, ifNoneMatchHeader}

var scanTerms = terms{"prefix", "after", "until", "limit", "conflicts", "contexts", "keys_only", "reverse"}

var routes = slices.Concat([]route{
	{method: "GET", path: keyPath, right: token.Read, name: "get", handle: (*call).get,
		query: terms{"limit", atParameter}},
	{method: "PUT", path: keyPath, right: token.Create, name: "put", handle: writing(writeCall.put), headers: writeTerms},
	{method: "DELETE", path: keyPath, right: token.Write, name: "delete", handle: writing(writeCall.delete), headers: writeTerms},
	{method: "GET", path: docPath, space: documents, right: token.Read, name: "get_doc", handle: (*call).get,
		query: terms{"sources", atParameter}},
	{method: "PATCH", path: docPath, space: documents, right: token.Create, name: "patch", handle: writing(writeCall.patch), headers: writeTerms},
	{method: "DELETE", path: docPath, space: documents, right: token.Write, name: "delete_doc", handle: writing(writeCall.delete), headers: writeTerms,
		query: terms{amendParameter}},
	{method: "GET", path: "/v1/docs", space: documents, right: token.Read, name: "scan_docs", handle: paged((*call).scan), query: append(terms{"increments"}, scanTerms...)},
	{method: "POST", path: readPath, right: token.Read, name: "read", handle: paged((*call).getMany)},
	{method: "POST", path: "/v1/batch", right: token.Create, name: "batch", handle: writing(writeCall.batch), headers: terms{copiesHeader}},
	{method: "GET", path: "/v1/kv", right: token.Read, name: "scan", handle: paged((*call).scan), query: scanTerms},
	{method: "GET", path: "/v1/digest", right: token.Read, name: "digest", handle: (*call).digest, query: terms{"after", "until", "limit", "docs", "files", "seals"}},
	{method: "GET", path: "/v1/watch", right: token.Read, handle: (*call).watch, query: terms{"prefix", "docs", "contexts"}},
	{method: "GET", path: "/v1/changes", right: token.Read, name: "changes", handle: paged((*call).changes), query: terms{"after", "prefix", "limit", "wait", "include"}},
	{method: "GET", path: historyPath, right: token.Read, name: "history", handle: paged((*call).history),
		query: historyTerms},
	{method: "POST", path: undoPath, right: token.Read, name: "undo", handle: paged((*call).undo)},
	{method: "POST", path: resolvePath, right: token.Read, name: "resolve", handle: paged((*call).resolve)},
	{method: "POST", path: erasuresPath, right: token.Admin, handle: admin(adminCall.erase)},
	{method: "GET", path: erasuresPath, right: token.Admin, handle: admin(adminCall.reportErasure), query: terms{"key", "prefix"}},
	{method: "GET", path: archivesPath, right: token.Admin, handle: admin(adminCall.getArchives)},
	{method: "PUT", path: archivesPath, right: token.Admin, handle: admin(adminCall.putArchives)},
	{method: "DELETE", path: archivesPath, right: token.Admin, handle: admin(adminCall.deleteArchives)},
	{method: "POST", path: queryPath, right: token.Read, name: "query", handle: paged((*call).find)},
	{method: "GET", path: "/v1/indexes", handle: (*call).listIndexes},
	{method: "GET", path: indexPath, handle: (*call).getIndex},
	{method: "PUT", path: indexPath, right: token.Admin, handle: admin(adminCall.declareIndex)},
	{method: "DELETE", path: indexPath, right: token.Admin, handle: admin(adminCall.dropIndex)},
	{method: "GET", path: "/v1/status", handle: (*call).status, query: terms{"session"}},
	{method: "GET", path: "/v1/members", handle: (*call).members},
	{method: "GET", path: edgesPath, right: token.Read, handle: (*call).edges},
	{method: "POST", path: "/v1/sync/pull", right: token.Sync, handle: (*call).pull},
	{method: "POST", path: "/v1/sync/push", right: token.Sync, handle: (*call).push},
	{method: "POST", path: "/v1/sync/report", right: token.Sync, handle: (*call).report},
	{method: "POST", path: "/v1/sync/policy", right: token.Sync, handle: (*call).policy},
	{method: "POST", path: "/v1/sync/retries", right: token.Sync, handle: (*call).retries},
	{method: "POST", path: "/v1/members", right: token.Admin, handle: admin(adminCall.addMember)},
	{method: "PATCH", path: memberPath, right: token.Admin, handle: admin(adminCall.setAddress)},
	{method: "DELETE", path: memberPath, right: token.Admin, handle: admin(adminCall.removeMember), query: terms{"force", "reopen"}},
	{method: "POST", path: "/v1/upgrade", right: token.Admin, handle: admin(adminCall.upgrade)},
	{method: "POST", path: "/v1/excuse", right: token.Admin, handle: admin(adminCall.excuse)},
	{method: "GET", path: revocationsPath, right: token.Admin, handle: admin(adminCall.revocations)},
	{method: "POST", path: revocationsPath, right: token.Admin, handle: admin(adminCall.revoke)},
	{method: "GET", path: "/v1/blocks", right: token.Admin, handle: admin(adminCall.listBlocks)},
	{method: "PUT", path: blockPath, right: token.Admin, handle: admin(adminCall.block)},
	{method: "DELETE", path: blockPath, right: token.Admin, handle: admin(adminCall.unblock)},
	{method: "POST", path: validatePath, handle: (*call).validate},
	{method: "GET", path: "/v1/backup", right: token.Admin, handle: admin(adminCall.backup)},
	{method: "POST", path: "/v1/scrub", right: token.Admin, handle: admin(adminCall.scrub)},
	{method: "POST", path: "/v1/salvage", right: token.Admin, handle: admin(adminCall.salvage)},
	{method: "GET", path: "/v1/damage", right: token.Admin, handle: admin(adminCall.listDamage)},
	{method: "GET", path: "/healthz", handle: (*call).healthz},
	{method: "GET", path: "/readyz", handle: (*call).readyz},
	{method: "GET", path: "/metrics", handle: (*call).scrape},
	{method: "GET", path: "/openapi.json", handle: (*call).openAPI},
}, declarationRoutes(), fileRoutes(), sealRoutes(), expiryRoutes())

// servedAnywhere reports whether a route needs only a Backend. The others need a member.
func (rt *route) servedAnywhere() bool {
	switch rt.path {
	case keyPath, docPath, filePath, uploadPath, readPath, validatePath, resolvePath, "/v1/batch":
		return true
	case "/v1/kv", "/v1/docs", "/v1/files", "/v1/watch", "/v1/status", "/v1/members":
		return rt.method == http.MethodGet
	}
	return !strings.HasPrefix(rt.path, "/v1/")
}

func routeTable(m *metrics.Metrics) map[string][]route {
	table := map[string][]route{}
	for _, rt := range routes {
		if rt.name != "" {
			rt.latency = m.Latency(rt.name)
		}
		table[rt.path] = append(table[rt.path], rt)
	}
	return table
}

// ServeHTTP routes by hand, because [http.ServeMux] would redirect the keys
// a//b and a/../b to other keys.
func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c := calls.Get().(*call)
	c.server, c.w, c.r = s, w, r
	defer c.recycle()
	if err := c.dispatch(); err != nil {
		c.refuse(err)
	}
}

// guarded reports whether a request needs a token.
func guarded(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, "/v1/") }

var errShed = overloaded.with("more calls are coming than this site can answer")

// shedProblem is errShed as a document.
var shedProblem = func() []byte {
	p, _ := problemOf(errShed)
	text, _ := json.Marshal(p)
	return append(text, '\n')
}()

// shed refuses a call as cheaply as it can, since refusals may outnumber calls. It leaves a small body for the server
// to pass over: to close the connection would bring a new one, which costs more than the call would have.
func (c *call) shed() error {
	if c.r.ContentLength < 0 || c.r.ContentLength > freeBytes || c.mayBeRepeat() {
		return errShed
	}
	c.CountShed()
	c.setType(problemType)
	c.w.Header().Set("Retry-After", "1")
	c.w.WriteHeader(http.StatusServiceUnavailable)
	c.w.Write(shedProblem)
	return nil
}

func (s *server) CountShed() { s.metrics.CountError(string(overloaded)) }

func (c *call) dispatch() error {
	path := c.r.URL.Path
	if admission.OverLimit(c.r) {
		c.w.Header().Set("Connection", "close")
		// A busy node must not be restarted as dead, and the operator must get in to revoke whoever keeps it busy.
		if path != "/healthz" && path != "/readyz" && !c.operatorRevokes() {
			signal.Sleep(c.r.Context(), refusalPause)
			return overloaded.with("too many connections")
		}
	}
	if admission.Shed(c.r) && !c.operatorRevokes() {
		return c.shed()
	}
	if !guarded(c.r) && c.r.ContentLength != 0 { // or the server would read a stranger's body first
		c.w.Header().Set("Connection", "close")
	}
	if c.console != nil && (path == "/" || path == "/console" || strings.HasPrefix(path, "/console/")) {
		c.console.ServeHTTP(c.w, c.r)
		return nil
	}
	if guarded(c.r) {
		if err := c.authenticate(); err != nil {
			return err
		}
		c.pace = c.scheduler.Long()
		c.setBehind()
	}
	if err := c.parseQuery(); err != nil {
		return err
	}
	rt, err := c.match(path)
	if err != nil {
		return err
	}
	if c.node == nil && !rt.servedAnywhere() {
		return needsMember(rt.method + " " + rt.path)
	}
	if c.right = rt.right; c.grant != nil {
		if err := c.checkRight(); err != nil {
			return err
		} else if rt.right != token.Sync && c.access.Allows(token.Sync) { // a thief must learn nothing beyond the edge's own records
			return forbidden.with("an edge's token is only for syncing")
		} else if (rt.right == token.Admin || rt.path == edgesPath) && !c.grant.LetsFinish && c.node.MayLackRevocations() { // only a command's own token is surely new
			return errMayBeRevoked
		}
	}
	if err := c.checkTerms(rt); err != nil {
		return err
	}
	if rt.right == token.Sync { // an edge whose clock has been reset goes by this
		c.w.Header().Set("Date", c.backend.Now().UTC().Format(http.TimeFormat))
	}
	c.space = rt.space
	start := time.Now()
	if err = rt.handle(c); err == nil && rt.latency != nil {
		rt.latency.Observe((time.Since(start) - c.awaited).Seconds())
	}
	return err
}

func (c *call) setBehind() {
	if since, behind := c.backend.Behind(); behind {
		c.w.Header().Set(behindHeader, strconv.Itoa(int(math.Ceil(since.Seconds()))))
	} else {
		delete(c.w.Header(), behindHeader)
	}
}

func (c *call) operatorRevokes() bool {
	return c.r.URL.Path == revocationsPath && c.authenticate() == nil && c.access.Allows(token.Admin)
}

func (c *call) match(path string) (*route, error) {
	if rest, ok := strings.CutPrefix(path, "/v1/"); ok {
		if _, subject, named := strings.Cut(rest, "/"); named && c.routes[path[:len(path)-len(subject)]] != nil {
			path, c.subject = path[:len(path)-len(subject)], strings.Clone(subject) // a cache that keeps the key must not keep the whole request line
		}
	}
	if named := strings.TrimSuffix(path, "/") + "/"; c.parameters.Has(keyParameter) && slices.Contains(keyedPaths, named) {
		if c.subject != "" || len(c.parameters[keyParameter]) > 1 {
			return nil, badRequest.with("name the key once: in the path, or in the parameter %s", keyParameter)
		}
		path, c.subject = named, strings.Clone(c.parameters.Get(keyParameter))
		c.parameters.Del(keyParameter)
	}
	candidates := c.routes[path]
	if candidates == nil {
		return nil, notFound.with("no such path; /openapi.json lists them")
	}
	method := c.r.Method
	if method == http.MethodHead { // the server drops the body
		method = http.MethodGet
	}
	for i := range candidates {
		if candidates[i].method == method {
			return &candidates[i], nil
		}
	}
	for _, rt := range candidates {
		c.w.Header().Add("Allow", rt.method)
		if rt.method == http.MethodGet {
			c.w.Header().Add("Allow", http.MethodHead)
		}
	}
	return nil, methodNotAllowed.with("the Allow header lists the methods of this path")
}
