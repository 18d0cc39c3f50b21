package api

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"depotledger.example/depot/internal/auth/signed"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/datadir/migrate"
	"depotledger.example/depot/internal/replica"
)

// A writeCall is a call that makes edits.
type writeCall struct{ *call }

func writing(handle func(writeCall) error) func(*call) error {
	return func(c *call) error { return handle(writeCall{c}) }
}

func (c writeCall) put() error {
	op, err := c.pathOp(false)
	if err != nil {
		return err
	}
	if op.Value, err = c.readBody(valueBytesMax); err != nil {
		return err
	}
	return c.writeOne(op)
}

func (c writeCall) delete() error {
	op, err := c.pathOp(true)
	if err == nil {
		op.Amends, err = c.amends()
	}
	if err != nil {
		return err
	}
	return c.writeOne(op)
}

func (c writeCall) pathOp(deletes bool) (replica.Op, error) {
	if len(c.r.Header[contextHeader]) > 1 {
		return replica.Op{}, badContext.with("send one %s header, not several", contextHeader)
	}
	return c.newOp(c.space, c.subject, c.r.Header.Get(contextHeader), c.headerCondition(), deletes)
}

// newOp checks the parts that a put and a delete have in common.
func (c writeCall) newOp(in space, key, context string, cond condition, deletes bool) (op replica.Op, err error) {
	op = replica.Op{Key: in.stored(key), Delete: deletes, Blind: in == documents && context == ""}
	err = c.checkKey(key, rightToChange(deletes))
	onlyCreates := err != nil && !deletes
	if onlyCreates {
		err = c.checkKey(key, token.Create)
	}
	if err != nil {
		return op, err
	}
	if in == fileRecords { // even a delete, since release 3.0 would show its key in the feed
		if err := c.backend.Require("a write of a file"); err != nil {
			return op, err
		}
	}
	if op.If, err = c.precondition(key, cond); err != nil {
		return op, err
	} else if onlyCreates && op.If != nil && op.If.Exists {
		return op, outside(c.access, token.Edit)
	} else if onlyCreates { // a context could replace a value that has yet to arrive here
		op.If, op.Blind, context = &replica.Precondition{}, in == documents, ""
	}
	if context != "" {
		op.Context, err = c.signer.OpenContext(op.Key, context)
		if errors.Is(err, signed.ErrOldContext) && c.r.Header.Get(idempotencyHeader) != "" { // the old release may have made the write
			if old := c.signer.OpenOldContext(op.Key, context); old != nil {
				op.Refusal, op.OldContext, err = err, migrate.FingerprintedContext(old), nil
			}
		}
	} else if deletes && (op.If == nil || op.If.Tags == nil) { // a matching tag serves as one
		err = contextRequired.with("a delete removes what its context has seen: read the key, and send the context that you get")
	}
	return op, err
}

func (c writeCall) writeOne(op replica.Op) error {
	c.op[0] = op
	results, status, err := c.write(c.op[:])
	if err != nil {
		return err
	}
	a := c.begin(status, jsonType)
	a.result(op.Key, results[0])
	a.raw("\n").end()
	return nil
}

// write makes checked ops, and returns the status to answer with. Once they are made, no error may say that they were not.
func (c writeCall) write(ops []replica.Op) (results []replica.Result, status int, err error) {
	request := replica.Request{Ops: ops, Author: c.grant.Name, TokenID: c.grant.ID, IdempotencyKey: c.r.Header.Get(idempotencyHeader)}
	after, sessionErr := c.session()
	copies, copiesErr := c.copiesWanted()
	if err := cmp.Or(sessionErr, copiesErr); err != nil {
		return nil, 0, err
	}
	request.FirstAttempt, request.DrawnAfter = c.firstAttempt()
	if c.node == nil { // only an edge waits for news before it writes
		request.Reauthorize = c.reauthorize
	}
	if len(request.IdempotencyKey) > idempotencyKeyBytesMax {
		return nil, 0, badRequest.with("%s is over %d bytes", idempotencyHeader, idempotencyKeyBytesMax)
	}
	if request.IdempotencyKey != "" {
		request.Fingerprint = fingerprint(request)
	}
	save := c.save
	if c.files != nil {
		save = c.saveWithFiles
	}
	if results, err = save(after, request); err != nil {
		return nil, 0, err
	}
	if err := c.holdResults(results); err != nil || copies == 0 {
		return results, http.StatusOK, err
	}
	return results, c.awaitCopies(results[len(results)-1].Dot, copies), nil
}

// reauthorize passes a call whose token is still good, for the same keys.
func (c writeCall) reauthorize() error {
	before := c.access
	if err := c.authenticate(); err != nil {
		return err
	}
	for _, right := range []token.Right{token.Create, token.Edit, token.Write} {
		if !slices.Equal(before.Keys(right), c.access.Keys(right)) {
			return errRolesChanged
		}
	}
	return nil
}

// firstAttempt reads what the client says of its key. Its bare word is not taken through a proxy, which may have sent the request before.
func (c writeCall) firstAttempt() (first bool, drawnAfter replica.Session) {
	said := c.r.Header.Get(firstAttemptHeader)
	if said == "true" {
		return !c.proxied(), drawnAfter
	}
	said = said[strings.LastIndexByte(said, ',')+1:]     // of several sessions, the last to arrive
	if session, err := c.openSession(said); err == nil { // anything else says nothing
		drawnAfter = session
	}
	return false, drawnAfter
}

func (c writeCall) save(after replica.Session, request replica.Request) ([]replica.Result, error) {
	if !c.writes.Enter(c.r.Context(), 1) {
		return nil, overloaded.with("too many writes are in progress")
	}
	defer c.writes.Leave(1)
	if err := c.authenticate(); err != nil { // it may have waited for its turn
		return nil, err
	} else if err := c.confine(request.Ops); err != nil {
		return nil, err
	}
	c.attachSchemas(request.Ops)
	results, at, err := c.backend.Write(c.deadlines.next(), after, request)
	c.setSession(at)
	return results, err
}

// confine holds ops to what the token may do now. Its roles may have changed while the body came.
func (c writeCall) confine(ops []replica.Op) error {
	for i := range ops {
		op, key := &ops[i], clientKey(ops[i].Key)
		op.WriteOnly, op.EditOnly = !c.access.Keys(token.Read).Has(key), !c.access.Keys(token.Write).Has(key)
		switch right := rightToChange(op.Delete); {
		case op.Seals():
			return c.confineSeal(op, key) // which answers for the seal that follows it
		case !c.access.Keys(right).Has(key) && !(creates(op) && c.access.Keys(token.Create).Has(key)):
			return outside(c.access, right)
		case op.WriteOnly && op.If != nil && op.If.Tags != nil:
			return outside(c.access, token.Read)
		case op.Amends && !c.access.Keys(token.Amend).Has(key):
			return outside(c.access, token.Amend)
		}
	}
	return nil
}

// creates reports whether an op is made only if its key has no value, and replaces nothing.
func creates(op *replica.Op) bool {
	return !op.Delete && op.If != nil && !op.If.Exists && op.Context.Empty()
}

// holdResults charges for the contexts of a write, which can be far larger than its body, and which a slow client would keep in memory.
func (c writeCall) holdResults(results []replica.Result) error {
	bytes := 0
	for _, r := range results {
		bytes += r.Context.Memory()
	}
	if bytes > freeBytes && c.hold(bytes, 0) != nil {
		return outcomeUnknown.with("the write was made, and there is no room for its answer; retry with the same Idempotency-Key")
	}
	return nil
}

// fingerprint hashes what a request means. A retry may spell its JSON another
// way, or carry a newer session or token, and still be the same request.
func fingerprint(request replica.Request) [16]byte {
	hash := sha256.New()
	head := make([]byte, 0, 1024)
	for _, op := range request.Ops {
		if p := op.If; p != nil {
			fmt.Fprintf(hash, "if %t %t %x", p.Exists, p.Tags == nil, p.Tags)
		}
		kind := byte('p')
		if op.Delete {
			kind = 'd'
		} else if op.Blind {
			kind = 'b'
		}
		head = binary.AppendUvarint(append(head[:0], kind), uint64(len(op.Key)))
		head = op.Context.Append(append(head, op.Key...))
		hash.Write(binary.AppendUvarint(head, uint64(len(op.Value))))
		hash.Write(op.Value)
	}
	return [16]byte(hash.Sum(head[:0]))
}
