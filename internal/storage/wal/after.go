package wal

import (
	"errors"
	"iter"
)

// After yields, in order and with their positions, the entries after a position that either stream can read. It goes on past gaps.
func (l *Log) After(position uint64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for c, head := l.From(position+1), l.Head(); c.position <= head; {
			if window := l.window.first(); c.position < window {
				for e, err := range l.OwnAfter(c.position - 1) {
					if e.Position >= window {
						break
					} else if !yield(e, err) || err != nil {
						return
					}
				}
				c = l.From(window)
			}
			entries, err := c.Next()
			if errors.Is(err, ErrDropped) {
				continue
			} else if err != nil {
				yield(Entry{}, err)
			}
			if len(entries) == 0 {
				return
			}
			for _, e := range entries {
				if !e.Lost && !yield(e, nil) {
					return
				}
			}
		}
	}
}

// OwnAfter is After for the entries that have been written to the own stream. It reads the disk, and not the cache.
func (l *Log) OwnAfter(position uint64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		segments := l.own.withTwinsFrom(position + 1)
		if len(segments) == 0 {
			return
		}
		for r := (reader{stream: l.own, position: segments[0].first, uncached: true}); ; {
			entries, err := r.read(max(r.position, l.own.first()))
			if errors.Is(err, ErrDropped) {
				continue
			} else if err != nil {
				yield(Entry{}, err)
			}
			if err != nil || len(entries) == 0 {
				return
			}
			for _, e := range entries {
				if e.twin > position && !yield(e.mirrored(), nil) {
					return
				}
			}
		}
	}
}

// OwnBytesAfter returns the size of the own stream's files that have entries after a position.
func (l *Log) OwnBytesAfter(position uint64) (bytes int64) {
	for _, seg := range l.own.withTwinsFrom(position + 1) {
		bytes += seg.bytes
	}
	return bytes
}

// Roll begins a new file in each stream, so that the entries written so far can be dropped without any later one.
// The sidecar keeps none of them, unless KeepsRolled says so.
func (l *Log) Roll() error { return errors.Join(l.roll(l.window), l.roll(l.own), l.retireSidecar(0)) }

// After is as a Log's.
func (q *Quarantined) After(position uint64) iter.Seq2[Entry, error] { return q.log.After(position) }

// Head returns the last position that it is known to have held, readable or not.
func (q *Quarantined) Head() uint64 { return q.log.Head() }

// BothEndsLost reports whether neither stream ends in a whole block, so that it may have held entries after Head.
func (q *Quarantined) BothEndsLost() bool {
	return (q.found.window.last == nil || q.found.window.lost == unknown) && q.found.ownEndLost()
}
