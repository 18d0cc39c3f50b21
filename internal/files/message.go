package files

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/files/keepers"
	"depotledger.example/depot/internal/files/pacer"
	"depotledger.example/depot/internal/files/shelf"
)

// service is the name under which sites call each other.
const service = "files"

// A message's first byte is its kind. A call is any number of these exchanges, one after another:
//
//	get   → chunk..., each answered by an ack. A refusal takes the place of the tree or a piece, and ends the exchange.
//	offer → any number of gets in the other direction, and then kept or a refusal.
const (
	kindGet     = 'g'
	kindChunk   = 'c'
	kindAck     = 'a'
	kindOffer   = 'o'
	kindKept    = 'k'
	kindRefusal = 'r' // with one of the refusals

	messageBytesMax = 1 + pacer.ChunkMax
)

// A refusal is a site's reason for saying no.
type refusal string

const (
	refusedLack      refusal = "it lacks those bytes"
	refusedBusy      refusal = "it is busy"
	refusedNotKeeper refusal = "it is not a keeper of that file"
	refusedNoRecord  refusal = "it does not show that file"
	refusedNoRoom    refusal = "it has no room"
	refusedFailed    refusal = "it could not take the file"
)

func (r refusal) Error() string { return string(r) }

func (r refusal) encode() []byte { return append([]byte{kindRefusal}, r...) }

// A get asks for the pieces from first up to end, and perhaps the tree before them.
type get struct {
	shelf.Label
	first, end int
	tree       bool
	// unhurried says that no client is waiting.
	unhurried bool
}

func (g get) encode() []byte {
	b := codec.AppendUint(codec.AppendUint([]byte{kindGet}, g.first), g.end)
	return g.Label.Append(codec.AppendBool(codec.AppendBool(b, g.tree), g.unhurried))
}

func parseGet(body []byte) (g get, err error) {
	r := codec.NewReader(body)
	first, end := r.Uint(), r.Uint()
	g.tree, g.unhurried = r.Bool(), r.Bool()
	if g.Label, err = shelf.ParseLabel(r.Rest()); err != nil || first > end || end > uint64(g.Pieces()) {
		return get{}, codec.ErrMalformed
	}
	g.first, g.end = int(first), int(end)
	return g, nil
}

// An offer asks a keeper to say that it keeps a file, and to take the bytes if it lacks them.
type offer struct {
	shelf.Label
	// holders have the bytes too. The keeper asks them first, which spares the line of a depot.
	holders []causal.MemberID
}

func (o offer) encode() []byte {
	appendMember := func(m causal.MemberID, b []byte) []byte { return codec.AppendUint(b, m) }
	return o.Label.Append(codec.AppendList([]byte{kindOffer}, o.holders, appendMember))
}

func parseOffer(body []byte) (o offer, err error) {
	r := codec.NewReader(body)
	o.holders = codec.ReadList(r, 1, causal.ReadMember)
	if o.Label, err = shelf.ParseLabel(r.Rest()); err != nil || len(o.holders) > keepers.MembersMax {
		return offer{}, codec.ErrMalformed
	}
	return o, nil
}

// keyNamedBy returns the key of a get or an offer. No other message names a file.
func keyNamedBy(message []byte) (key string, named bool, _ error) {
	switch message[0] {
	case kindGet:
		g, err := parseGet(message[1:])
		return g.Key, true, err
	case kindOffer:
		o, err := parseOffer(message[1:])
		return o.Key, true, err
	}
	return "", false, nil
}
