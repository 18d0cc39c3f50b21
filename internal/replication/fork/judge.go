package fork

import (
	"context"

	"depotledger.example/depot/internal/causal"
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

// HearFindings receives the verdict on so many heads.
func HearFindings(conn *transport.Conn, asked int) ([]causal.Finding, error) {
	payload, err := wire.Expect(conn, wire.KindVerdict, wire.FrameBytesMax)
	if err != nil {
		return nil, err
	}
	v, err := parseVerdict(payload, asked)
	return v.findings, err
}
