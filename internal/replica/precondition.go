package replica

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/codec"
)

// ErrPreconditionFailed says that a conditional write was not made.
var ErrPreconditionFailed = errors.New("this replica holds something else than the write expects")

// A Tag names what an item shows. It changes with any edit that a reader could notice, and not with trimming or collapsing.
type Tag [16]byte

// Tag returns the item's tag. An item that is absent has none, nor has one that was read only in part.
func (i Item) Tag() (_ Tag, ok bool) {
	if !i.Exists() || i.Partial || i.Document.Partial {
		return Tag{}, false
	}
	shown := codec.AppendBytes(make([]byte, 0, 512), i.Document.JSON)
	for _, c := range i.Document.Conflicts { // a patch that only removes leaves no dot behind
		shown = codec.AppendUint(codec.AppendBytes(shown, c.Path), len(c.Values))
		for _, v := range c.Values {
			shown = codec.AppendBytes(shown, v.JSON)
		}
	}
	for _, patch := range i.Document.Patches {
		shown = patch.Append(shown)
	}
	for _, v := range i.shown.Siblings() {
		shown = v.Dot.Append(shown)
	}
	for _, v := range i.Siblings { // a resumed machine may have used a dot twice
		shown = codec.AppendFixed(shown, xxhash.Sum64(v.Value))
	}
	sum := sha256.Sum256(shown)
	return Tag(sum[:len(Tag{})]), true
}

// A Precondition is what this replica must hold for a key, if a write is to be made.
// It orders the writers here, and says nothing of other replicas.
type Precondition struct {
	Exists bool
	// Tags, unless nil, are those of which it must have one. A matching tag shows what the
	// writer has read, so a write with no context then replaces that.
	Tags []Tag
}

// checkPrecondition returns a request of one op as it should be made, or ErrPreconditionFailed.
// A pass holds only while the key is unchanged.
func (w *writer) checkPrecondition(ctx context.Context, req Request) (Request, error) {
	if req.If == nil {
		return req, nil
	}
	op := req.Ops[0]
	item, _, err := w.r.reader.readItem(ctx, op.Key, true)
	if err != nil {
		return req, w.r.explain(err)
	}
	item.Close()
	tag, tagged := item.Tag()
	if item.Exists() != req.If.Exists || req.If.Tags != nil && !(tagged && slices.Contains(req.If.Tags, tag)) {
		return req, ErrPreconditionFailed
	}
	if req.If.Tags != nil && op.Context.Empty() {
		op.Context, op.Blind, op.implied = item.Context, false, true
		req.Ops = []Op{op}
	}
	return req, nil
}
