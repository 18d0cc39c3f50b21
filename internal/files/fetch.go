package files

import (
	"context"
	"sync"
	"time"

	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/shelf"
)

// offerDueRounds is how long a fetch leaves a file's author alone. That is likely to offer the file, and would only
// refuse meanwhile, after a handshake that delays the edits on its thin line.
const offerDueRounds = 4 * restRoundsMax

// fetch completes a copy that is on the Partial shelf (F3).
func (s *Site) fetch(ctx context.Context, name shelf.Name) error {
	release, free := s.Store.Claims.Try(name.ID)
	if !free { // its bytes are coming with an offer
		return nil
	}
	defer release()
	h, err := s.place(ctx, shelf.Partial, name)
	if err != nil || h.on != shelf.Partial {
		return err
	} else if whole := s.Store.Find(name); whole != shelf.Partial && whole != shelf.Nowhere {
		return s.supersede(ctx, h, whole)
	}
	done, err := s.wants.admit(h.Size)
	if err != nil {
		return err
	}
	defer done()
	rules, err := s.rules(ctx)
	if err != nil {
		return err
	}
	author := h.note.Dot.Origin.Member()
	if since, err := s.Store.ModTime(shelf.Partial, name); err == nil && time.Since(since) < offerDueRounds*s.Round {
		author = 0
	}
	members := s.holders(rules, h.Key, h.ID, author)
	return s.wants.move(ctx, h.Size, func() error {
		_, err := s.complete(h, &supplier{site: s, ctx: ctx, label: h.Label, members: members, unhurried: true})
		return err
	})
}

// supersede removes a Partial copy, since a whole one has come by another way. That takes over what it owed.
func (s *Site) supersede(ctx context.Context, partial holding, whole shelf.Shelf) error {
	h, err := s.place(ctx, whole, partial.Name())
	if err == nil && partial.owed && (h.on == shelf.Cached || h.on == shelf.Pinned) {
		err = s.move(h.Name(), h.on, shelf.Unsent)
	}
	if err != nil {
		return err
	}
	return s.move(h.Name(), shelf.Partial, shelf.Nowhere)
}

// complete gives a Partial copy the pieces that it lacks, and returns the shelf that it is then on. It needs the claim.
func (s *Site) complete(h holding, from *supplier) (shelf.Shelf, error) {
	defer from.close()
	partial, err := s.Store.Edit(shelf.Partial, h.Name())
	if err != nil {
		return h.on, err
	}
	defer partial.Close()
	if err := s.fill(partial, h, from); err != nil {
		return h.on, err
	}
	s.verified.set(h.ID, 0) // if the sync fails, the disk may hold anything
	if err := partial.Sync(); err != nil {
		return h.on, err
	}
	to := h.atRest()
	if h.owed && !h.keeper {
		to = shelf.Unsent
	}
	if err := s.move(h.Name(), shelf.Partial, to); err != nil {
		return h.on, err
	}
	s.changes.add(h.Key) // which may have changed during the transfer
	return to, nil
}

func (s *Site) fill(partial *shelf.Copy, h holding, from *supplier) error {
	partial.Uncache()
	tree, lacksTree := partial.Tree(h.Ref)
	if lacksTree != nil && h.owed && partial.RebuildTree(h.Ref) == nil {
		tree, lacksTree = partial.Tree(h.Ref)
	}
	from.tree = tree
	buffer, free := newBuffer(h.Ref)
	defer free()
	// A transfer writes pieces in order, so after the first that is missing, all are. Damage can be anywhere.
	streaming := false
	for task, piece := s.task(), s.verified.get(h.ID); piece < h.Pieces(); piece++ {
		s.verified.set(h.ID, piece)
		if task.Yield(from.ctx); from.ctx.Err() != nil {
			return context.Cause(from.ctx)
		}
		data, end := buffer[:h.PieceSize(piece)], piece+1
		if !streaming && partial.ReadPiece(h.Ref, piece, data) == nil {
			continue
		} else if streaming = !h.owed; streaming {
			end = h.Pieces()
		}
		if err := s.Store.CheckRoom(min(int64(end)*fileref.PieceBytes, h.Size) - int64(piece)*fileref.PieceBytes); err != nil {
			return err
		} else if err := from.read(piece, end, data); err != nil {
			return err
		}
		if lacksTree != nil {
			if lacksTree = partial.WriteTree(h.Ref, from.tree); lacksTree != nil {
				return lacksTree
			}
		}
		if err := partial.WritePiece(piece, data); err != nil {
			s.verified.set(h.ID, 0) // the error may be that of an earlier piece
			return err
		}
	}
	return nil
}

// verified remembers how many of a Partial copy's first pieces are sound, so that each try need not read them again.
type verified struct {
	mu     sync.Mutex
	pieces map[fileref.ID]int
}

func (v *verified) get(id fileref.ID) int {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.pieces[id]
}

func (v *verified) set(id fileref.ID, pieces int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if pieces == 0 {
		delete(v.pieces, id)
	} else if v.pieces == nil {
		v.pieces = map[fileref.ID]int{id: pieces}
	} else {
		v.pieces[id] = pieces
	}
}
