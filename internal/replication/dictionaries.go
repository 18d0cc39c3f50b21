package replication

import (
	"maps"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/envelope"
)

// A member that has been away may bring values whose dictionary the others have retired and dropped (R18). Each of
// them refuses those values, and borrows the dictionary from a neighbour. Anti-entropy then brings the values again.
//
//	query, to every link → offer, from each that has it → request, to one of those → loan

// dictionaryNoticesMax bounds what a link may be owed. A member asks again each round.
const dictionaryNoticesMax = 16

// A dictionaryNotice is one that a link is owed.
type dictionaryNotice struct {
	notice byte
	id     envelope.ID
}

// dictionaryTalk is a link's part in that.
type dictionaryTalk struct {
	sync.Mutex
	owed    []dictionaryNotice
	offered []envelope.ID // by the peer, since the last round
}

func (l *link) oweDictionary(notice byte, id envelope.ID) {
	talk, n := &l.dictionaries, dictionaryNotice{notice, id}
	talk.Lock()
	defer talk.Unlock()
	if len(talk.owed) < dictionaryNoticesMax && !slices.Contains(talk.owed, n) {
		talk.owed = append(talk.owed, n)
	}
}

// queueDictionaries sends what the link is owed. It needs the writer's turn.
func (w *writer) queueDictionaries() {
	w.dictionaries.Lock()
	owed := w.dictionaries.owed
	w.dictionaries.owed = nil
	w.dictionaries.Unlock()
	for _, n := range owed {
		if n.notice != wire.NoticeDictionaryLoan {
			wire.QueueNotice(w.conn, n.notice, n.id[:])
		} else if record := w.g.Replica.Dictionaries().Lend(n.id); record != nil {
			wire.QueueNotice(w.conn, n.notice, record)
		}
	}
}

func (l *link) hearDictionary(notice byte, body []byte) error {
	dictionaries := l.g.Replica.Dictionaries()
	if notice == wire.NoticeDictionaryLoan {
		if err := dictionaries.Borrow(body); err != nil { // it is still wanted
			l.g.Logger.Debug("a retired dictionary could not be kept", "error", err)
		}
		return nil
	} else if len(body) != len(envelope.ID{}) {
		return codec.ErrMalformed
	}
	switch id := envelope.ID(body); notice {
	case wire.NoticeDictionaryQuery:
		if dictionaries.Lend(id) != nil {
			l.oweDictionary(wire.NoticeDictionaryOffer, id)
		}
	case wire.NoticeDictionaryOffer:
		l.dictionaries.Lock()
		defer l.dictionaries.Unlock()
		if len(l.dictionaries.offered) < dictionaryNoticesMax {
			l.dictionaries.offered = append(l.dictionaries.offered, id)
		}
	case wire.NoticeDictionaryRequest:
		l.oweDictionary(wire.NoticeDictionaryLoan, id)
	}
	return nil
}

// borrowDictionaries asks for those that the replica wants, until Close.
func (g *Gossip) borrowDictionaries() {
	// The patience doubles with each request, since a dictionary takes minutes over the slowest lines.
	type request struct {
		at       time.Time
		patience time.Duration
	}
	for requests := map[envelope.ID]request{}; signal.Sleep(g.ctx, g.Round); {
		wanted := g.Replica.Dictionaries().Wanted()
		maps.DeleteFunc(requests, func(id envelope.ID, _ request) bool { return !slices.Contains(wanted, id) })
		if len(wanted) == 0 {
			continue
		}
		g.mu.Lock()
		links := slices.Collect(maps.Values(g.links))
		g.mu.Unlock()
		for _, l := range links {
			l.dictionaries.Lock()
			offered := l.dictionaries.offered
			l.dictionaries.offered = nil
			l.dictionaries.Unlock()
			for _, id := range wanted {
				switch last := requests[id]; {
				case time.Since(last.at) < last.patience:
				case slices.Contains(offered, id):
					requests[id] = request{time.Now(), max(2*last.patience, askPatience*g.Round)}
					l.oweDictionary(wire.NoticeDictionaryRequest, id)
				default:
					l.oweDictionary(wire.NoticeDictionaryQuery, id)
				}
			}
		}
	}
}
