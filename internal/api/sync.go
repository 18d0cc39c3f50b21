package api

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/api/admission"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/parent"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/system/declared"
)

var syncType = []string{wire.ContentType}

// readSync reads a binary request of the edge protocol, and holds room for so many times its size.
func readSync[T any](c *call, copies int, parse func([]byte) (T, error)) (request T, err error) {
	// As for any client, that waits until a member which has just started has asked its peers about its disk.
	if err := cmp.Or(c.checkFraming(), c.node.CheckSession(engine.Session{})); err != nil {
		return request, err
	}
	admission.AllowSlowLine(c.r)
	body := bufio.NewReader(http.MaxBytesReader(c.w, c.r.Body, wire.RequestBytesMax+1<<20))
	data, err := wire.Inflate(body, func(bytes int) error { return c.holdAnswer(copies * bytes) })
	if err == nil {
		if extra, cut := io.CopyN(io.Discard, body, 1); extra > 0 || cut != io.EOF {
			return request, badRequest.with("something follows the zlib stream")
		}
		c.bodyRead = true
		request, err = parse(data)
	}
	switch {
	case errors.Is(err, wire.ErrTooLarge) || errors.As(err, new(*http.MaxBytesError)):
		return request, tooLarge.with("%v", err)
	case errors.Is(err, codec.ErrMalformed):
		return request, badRequest.with("the body is no request of the edge protocol: %v", err)
	case err != nil:
		return request, err
	}
	return request, c.authenticate() // a slow body can take long
}

// forEdge gives the parent's refusals their codes.
func forEdge(err error) error {
	if refused, ok := errors.AsType[*parent.Refusal](err); ok {
		return code(refused.Code).with("%s", refused.Detail)
	} else if errors.Is(err, context.Canceled) {
		return overloaded.with("this member is stopping")
	}
	return err
}

func (c *call) pull() error {
	if !c.pulls.Take(1) {
		return overloaded.with("this member has all the %d edges that its --memory allows", c.pulls.Size())
	}
	defer c.pulls.Give(1)
	request, err := readSync(c, 2, wire.ParsePull)
	const usualItems, itemBytes = 10_000, 160
	if err == nil {
		err = c.holdAnswer((request.Items() - usualItems) * itemBytes)
	}
	if err == nil && request.Guess != nil { // the parent holds a hash and at most 1.3 cells for each record
		err = c.holdAnswer(19*request.Guess.Held + 16*len(request.Guess.Wanted))
	}
	if err != nil {
		return err
	}
	ctx, cancel := admission.UntilStop(c.r)
	defer cancel()
	c.endless, request.Vouchers = true, c.r.Header.Get("Accept") == wire.AcceptVouchers
	answer := pullAnswer{call: c}
	if err := c.node.Parent().Pull(ctx, c.grant, &request, &answer, c.formerEdges(ctx, request.FormerTokens)...); !answer.begun {
		return forEdge(err)
	}
	return nil // the edge calls again, and is then refused with a reason if there is one
}

// formerEdges returns the edges for which some tokens were issued. A revoked one counts: it only shows who the caller has been,
// and gives a caller with a good token no more than how far those edges' streams have come.
func (c *call) formerEdges(ctx context.Context, tokens []string) (names []string) {
	for _, text := range tokens {
		grant, err := c.grantIn("Bearer "+text, func() (*declared.Snapshot, error) { return c.backend.Declared(ctx) })
		if err == nil && grant.Name != "" && slices.Contains(grant.Rights, token.Sync) {
			names = append(names, grant.Name)
		}
	}
	return names
}

// A pullAnswer is a call as a [parent.Answer].
type pullAnswer struct {
	*call
	begun bool
}

func (a *pullAnswer) Check() error { return a.authenticate() }
func (a *pullAnswer) Compared()    { a.release() }

func (a *pullAnswer) Write(frames []byte) (int, error) {
	if !a.begun {
		a.begun = true
		a.setType(syncType)
		a.w.Header().Set("X-Accel-Buffering", "no") // nginx would hold frames back
	}
	n, err := a.w.Write(frames)
	if err == nil {
		err = http.NewResponseController(a.w).Flush()
	}
	return n, err
}

func (c *call) push() error {
	const copies = 6 // as read and as parsed, which takes several times as much
	if !c.pushes.Take(1) {
		return overloaded.with("too many pushes are in progress")
	}
	defer c.pushes.Give(1)
	request, err := readSync(c, copies, wire.ParsePush)
	if err != nil {
		return err
	}
	ctx, cancel := admission.UntilStop(c.r)
	defer cancel()
	pushed, err := c.node.Parent().Push(ctx, c.grant, request)
	if err != nil {
		return forEdge(err)
	}
	c.sendJSON(http.StatusOK, jsonType, pushed)
	return nil
}

func (c *call) report() error {
	var report wire.Report
	if body, err := c.readBody(adminBytesMax); err != nil {
		return err
	} else if err := json.Unmarshal(body, &report, jsontext.AllowInvalidUTF8(true)); err != nil { // its reason may have been cut anywhere
		return badRequest.with("bad JSON: %.300s", describeJSONError(err))
	} else if err := c.node.Parent().Report(c.grant, report); err != nil {
		return forEdge(err)
	}
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}

func (c *call) policy() error {
	const bytesMax = 1 << 20 // for two clocks of the largest cluster
	var known wire.Known
	if err := c.readJSON(bytesMax, &known); err != nil {
		return err
	}
	policy, err := c.node.Parent().Policy(c.deadlines.next(), c.grant.Name, known)
	if err != nil {
		return err
	}
	c.sendJSON(http.StatusOK, jsonType, policy)
	return nil
}

func (c *call) retries() error {
	const bytesMax = 1 << 10
	var req wire.RetriesRequest
	if err := c.readJSON(bytesMax, &req); err != nil {
		return err
	}
	page, err := c.node.Parent().Retries(c.deadlines.next(), c.grant, req)
	if err != nil {
		return err
	}
	c.sendJSON(http.StatusOK, jsonType, page)
	return nil
}

func (c *call) edges() error {
	edges, err := c.node.Parent().Edges()
	if err != nil {
		return err
	}
	for i := range edges {
		if !c.access.Keys(token.Read).Has("") { // both can name keys
			edges[i].Prefixes, edges[i].Waiting = nil, ""
		}
	}
	c.sendJSON(http.StatusOK, jsonType, map[string]any{"edges": edges})
	return nil
}
