package traffic

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
	"unicode/utf8"

	"golang.org/x/time/rate"

	"depotledger.example/depot/internal/lab/check/history"
)

const (
	// burst lets a read follow a write, or a write a read elsewhere, sooner than gossip can.
	burst = 4
	// A pinned client retries through most outages. A roaming one soon gives up, leaving outcomes unknown.
	retryPause, pinnedAttempts, roamingAttempts = 200 * time.Millisecond, 60, 2
	// repeatsKept is how many of its acknowledged writes a client may send again.
	repeatsKept = 64
)

// client makes one call at a time.
type client struct {
	traffic *Traffic
	space   *space
	habits  []habit
	random  *rand.Rand
	pace    *rate.Limiter
	member  Member
	session *session // nil for a client that roams
	repeats []repeat
}

type session struct {
	id     int
	header string
}

// repeat is an acknowledged write with an Idempotency-Key.
type repeat struct {
	member Member
	call   call
}

func (t *Traffic) newSession() *session { return &session{id: int(t.serial.Add(1))} }

func (c *client) run(ctx context.Context) {
	for ctx.Err() == nil {
		if c.session == nil {
			c.member = pick(c.random, c.traffic.members)
		}
		pick(c.random, c.habits)(c, ctx)
	}
}

// call makes one attempt, and records it. Only the client's own member is told its session.
func (c *client) call(ctx context.Context, member Member, request call) reply {
	if !sleep(ctx, c.pace.Reserve().Delay()) {
		return reply{Op: &history.Op{Unsent: true}}
	}
	defer c.traffic.admit(member)()
	timeout := callTimeout
	if request.op.CopiesWanted > 0 {
		timeout += copiesWait
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	pinned, header := c.session != nil && member == c.member, ""
	if pinned {
		request.op.Session, header = c.session.id, c.session.header
	}
	r := c.traffic.api.send(ctx, member, request, header)
	c.traffic.api.record.Add(history.Entry{Op: r.Op})
	switch {
	case pinned && r.SessionLost():
		c.session = c.traffic.newSession()
	case pinned && r.Answered():
		c.session.header = r.session
	}
	for i := range r.bases {
		r.bases[i] = r.bases[i].from(history.Source{Kind: r.Kind, Member: r.Member, Start: r.Start})
		c.space.contexts.keep(c.random, r.bases[i])
	}
	return r
}

// write sends a write to the client's member. Most carry an Idempotency-Key, and are retried.
func (c *client) write(ctx context.Context, request call) reply {
	if c.random.IntN(4) == 0 {
		return c.call(ctx, c.member, request)
	}
	request.op.IdempotencyKey = fmt.Sprintf("%s-%d", c.space.keys.run, request.op.Writes[0].ID)
	attempts := roamingAttempts
	if c.session != nil {
		attempts = pinnedAttempts
	}
	r := c.persist(ctx, request, attempts)
	if r.Answered() {
		c.repeats = append(c.repeats[max(len(c.repeats)-repeatsKept+1, 0):], repeat{c.member, request})
	}
	return r
}

// persist repeats a call until the member does it or refuses it for good.
func (c *client) persist(ctx context.Context, request call, attempts int) reply {
	for request.first = request.op.IdempotencyKey != ""; ; {
		r := c.call(ctx, c.member, request)
		request.first = request.first && (r.Unsent || r.Status == http.StatusServiceUnavailable)
		settled := r.Status != 0 && r.Status < http.StatusInternalServerError
		if attempts--; settled || attempts == 0 || !sleep(ctx, retryPause) {
			return r
		}
	}
}

func (c *client) newID() history.WriteID { return history.WriteID(c.traffic.serial.Add(1)) }

// newWrite is a put or, one time in three if there is a context, a delete.
func (c *client) newWrite(b basis) history.Write {
	c.space.keys.writes.Add(1)
	return history.Write{ID: c.newID(), Key: b.key, Delete: b.context != "" && c.random.IntN(3) == 0, Saw: b.saw, Source: b.source}
}

// after returns what the context that a put or a delete returns will have seen.
func after(write history.Write) basis { return basis{key: write.Key, saw: []history.WriteID{write.ID}} }

func (c *client) valueCall(b basis) call {
	write := c.newWrite(b)
	request := call{op: history.Op{Writes: []history.Write{write}}, path: c.space.path(b.key), context: b.context, next: []basis{after(write)}}
	if write.Delete {
		request.op.Kind, request.method = history.Delete, http.MethodDelete
	} else {
		request.op.Kind, request.method, request.body = history.Put, http.MethodPut, valueOf(write.ID)
	}
	return request
}

type wireOp struct {
	Op      string         `json:"op"`
	Key     string         `json:"key"`
	Value   string         `json:"value,omitempty"`
	Binary  []byte         `json:"value_base64,omitempty"`
	Patch   map[string]any `json:"patch,omitempty"`
	Context string         `json:"context,omitempty"`
}

func (c *client) batchCall(bases []basis) call {
	request := call{op: history.Op{Kind: history.Batch}, method: http.MethodPost, path: "/v1/batch"}
	var ops []wireOp
	for _, b := range bases {
		write := c.newWrite(b)
		op := wireOp{Op: "put", Key: b.key, Context: b.context}
		switch value := valueOf(write.ID); {
		case write.Delete:
			op.Op = "delete"
		case utf8.Valid(value):
			op.Value = string(value)
		default:
			op.Binary = value
		}
		ops, request.op.Writes, request.next = append(ops, op), append(request.op.Writes, write), append(request.next, after(write))
	}
	request.body, _ = json.Marshal(map[string][]wireOp{"ops": ops}) // strings and bytes always encode
	return request
}
