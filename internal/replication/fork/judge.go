package fork

import (
	"bytes"
	"context"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
)

// A salvage runs at a member that may just have been refilled, and so has no hashes. It asks its peers:
//
//	judge (a hello that has only questions) →
//	                                        ← verdict
//	                                        ← afterword, if the last question has no hash

// AppendQuestions appends the request for a verdict on some heads. There must be no more than questionsMax.
func AppendQuestions(b []byte, heads []causal.Head) []byte { return hello{questions: heads}.append(b) }

// Answer sends the verdict on such a request. It concludes nothing, since the heads are not the asker's own.
func (g *Guard) Answer(ctx context.Context, conn *transport.Conn, request []byte) (err error) {
	m := &meeting{Guard: g, ctx: ctx, conn: conn}
	if m.peer, err = parseHello(request); err != nil {
		return err
	}
	asked := m.peer.questions
	if err := m.sendVerdict(); err != nil || len(asked) == 0 || asked[len(asked)-1].Digest != 0 {
		return err
	}
	return conn.Send(wire.KindVerdict, g.afterword(asked[len(asked)-1].Origin).append(nil))
}

// A member that cannot call a keeper, as when both are behind NAT, sends the request along the route to it instead.
// Each way is then one message, which begins with relayedTag. That is no varint, so release 2.0 passes it on, and refuses it.
const relayedTag = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xffjudge"

// Relayed returns a request in the form that follows a route.
func Relayed(request []byte) []byte { return append([]byte(relayedTag), request...) }

// AnswerRelayed returns the verdict and the afterword on such a request, or nil if the question is another kind.
func (g *Guard) AnswerRelayed(ctx context.Context, question []byte) (_ []byte, err error) {
	request, relayed := bytes.CutPrefix(question, []byte(relayedTag))
	if !relayed {
		return nil, nil
	}
	m := &meeting{Guard: g, ctx: ctx}
	if m.peer, err = parseHello(request); err != nil || len(m.peer.heads) > 0 || len(m.peer.questions) == 0 {
		return nil, codec.ErrMalformed
	}
	answer := codec.AppendBytes([]byte(relayedTag), verdict{findings: m.judge()}.append(nil))
	return g.afterword(m.peer.questions[len(m.peer.questions)-1].Origin).append(answer), ctx.Err() // a search that was cut short says nothing
}

// ParseRelayed reads that answer. A keeper that did not understand the request has judged none of the heads.
func ParseRelayed(answer []byte, asked int) (_ []causal.Finding, _ Afterword, understood bool) {
	answer, tagged := bytes.CutPrefix(answer, []byte(relayedTag))
	r := codec.NewReader(answer)
	if v, err := parseVerdict(r.Bytes(), asked); tagged && err == nil {
		return v.findings, parseAfterword(r.Rest()), true
	}
	return slices.Repeat([]causal.Finding{causal.Unknown}, asked), Afterword{}, false
}

// An Afterword is what a keeper knows of whether other keepers are worth waiting for.
type Afterword struct {
	// Pruned is the last counter of the origin whose hash it has dropped for its age.
	Pruned uint64
	// Removed are the members that have left. The asker may be waiting for the state delta that says so.
	Removed []causal.MemberID
}

func (g *Guard) afterword(origin causal.Origin) Afterword {
	a, members := Afterword{Pruned: g.NodeState.Get().Pruned[origin]}, g.Replica.Roster()
	for _, m := range members.All() {
		if members.Removed(m.ID) {
			a.Removed = append(a.Removed, m.ID)
		}
	}
	return a
}

func (a Afterword) append(b []byte) []byte {
	return codec.AppendList(codec.AppendUint(b, a.Pruned), a.Removed, func(id causal.MemberID, b []byte) []byte { return codec.AppendUint(b, id) })
}

// HearAfterword follows HearFindings. It returns zero if the keeper hangs up instead, as release 2.0 does.
func HearAfterword(conn *transport.Conn) Afterword {
	payload, err := wire.Expect(conn, wire.KindVerdict, wire.FrameBytesMax)
	if err != nil {
		return Afterword{}
	}
	return parseAfterword(payload)
}

func parseAfterword(payload []byte) Afterword {
	r := codec.NewReader(payload)
	if a := (Afterword{r.Uint(), codec.ReadList(r, 1, causal.ReadMember)}); r.Done() == nil {
		return a
	}
	return Afterword{}
}

// HearFindings receives the verdict on so many heads.
func HearFindings(conn *transport.Conn, asked int) ([]causal.Finding, error) {
	payload, err := wire.Expect(conn, wire.KindVerdict, wire.FrameBytesMax)
	if err != nil {
		return nil, err
	}
	v, err := parseVerdict(payload, asked)
	return v.findings, err
}
