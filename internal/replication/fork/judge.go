package fork

import (
	"bytes"
	"context"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
)

// A salvage runs at a member that may just have been refilled, and so has no hashes. It asks its peers:
//
//	judge (a hello that has only questions) →
//	                                        ← verdict

// AppendQuestions appends the request for a verdict on some heads. There must be no more than questionsMax.
func AppendQuestions(b []byte, heads []causal.Head) []byte { return hello{questions: heads}.append(b) }

// Answer sends the verdict on such a request. It concludes nothing, since the heads are not the asker's own.
func (g *Guard) Answer(ctx context.Context, conn *transport.Conn, request []byte) (err error) {
	m := &meeting{Guard: g, ctx: ctx, conn: conn}
	if m.peer, err = parseHello(request); err != nil {
		return err
	}
	return m.sendVerdict()
}

// A member that cannot call a keeper, as when both are behind NAT, sends the request along the route to it instead.
// Each way is then one message, which begins with relayedTag. That is no varint, so no other question begins so.
const relayedTag = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xffjudge"

// Relayed returns a request in the form that follows a route.
func Relayed(request []byte) []byte { return append([]byte(relayedTag), request...) }

// AnswerRelayed returns the verdict on such a request, or nil if the question is another kind.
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
	return answer, ctx.Err() // a search that was cut short says nothing
}

// ParseRelayed reads that answer. It ignores whatever follows the verdict.
func ParseRelayed(answer []byte, asked int) ([]causal.Finding, error) {
	answer, tagged := bytes.CutPrefix(answer, []byte(relayedTag))
	if !tagged {
		return nil, codec.ErrMalformed
	}
	v, err := parseVerdict(codec.NewReader(answer).Bytes(), asked)
	return v.findings, err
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
