package replication

import (
	"depotledger.example/depot/internal/replication/link3"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/wire"
)

// This file joins a link of number 3 to its Translator.

func (l *link) newTranslator() *link3.Translator {
	g := l.g
	return link3.NewTranslator(link3.Options{
		Replica: g.Replica, Spooled: g.receiver.Spooled, Round: g.Round, Scheduler: g.Budget.Scheduler(),
		Bandwidth: g.bandwidth, Replays: &g.oldReplays, Wake: l.toSend.Send,
		Send: func(kind byte, parts ...[]byte) error {
			l.turn.Lock()
			defer l.turn.Unlock()
			l.conn.Queue(kind, parts...)
			return l.conn.Flush()
		},
	})
}

// hearOld takes in a frame that only link 3 has.
func (l *link) hearOld(kind byte, payload []byte) error {
	switch kind {
	case wire.KindCatchUp, wire.KindSpool:
		return l.hearEdits(l.old.Batches, payload)
	case wire.KindEnd:
		short, err := l.old.HearEnd(payload)
		if short == nil {
			return err
		}
		return l.step(protocol.Received{Peer: l.conn.Peer, Message: *short})
	}
	return wire.Unexpected(kind)
}
