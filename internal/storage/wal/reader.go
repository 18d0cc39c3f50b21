package wal

import (
	"context"
	"iter"
	"slices"

	"depotledger.example/depot/internal/storage/vfs"
)

// A reader walks one stream's files, remembering where the next block starts.
type reader struct {
	stream   *stream
	position uint64 // of the block at at
	at       place
	book     placedCodebook
	// uncached makes it read the disk, or a good copy in memory would hide a bad one there.
	uncached bool
}

// read returns some entries from position on. Those that are damaged come from the other stream, or else as Lost holes.
func (r *reader) read(position uint64) ([]Entry, error) {
	s := r.stream
	for {
		rewrites := s.rewrites.Load() + s.other.rewrites.Load()
		seg, err := s.containing(position)
		if err != nil || position >= seg.next {
			return nil, err
		}
		entries, resumes, err := r.readFile(&seg, position)
		if err != nil || len(entries) > 0 {
			return entries, err
		}
		if entries, err = s.other.twinsOf(position, min(resumes, position+readEntriesMax)); err != nil {
			return nil, err
		}
		s.fillFromSidecar(entries)
		if err := s.mendLost(&seg, entries); err != nil {
			return nil, err
		}
		if _, err := s.containing(position); err != nil {
			return nil, err // the file has just been dropped
		}
		if rewrites == s.rewrites.Load()+s.other.rewrites.Load() { // or a file has just been replaced
			s.noteDamage(seg.first, entries)
			r.position += uint64(len(entries))
			return entries, nil
		}
	}
}

// readFile returns some entries from position on, or else the position at which a segment's file goes on.
func (r *reader) readFile(seg *segment, position uint64) (entries []Entry, resumes uint64, err error) {
	file := r.open(seg, position)
	if r.uncached && r.at.offset == 0 {
		vfs.Uncache(file.file)
	}
	var blocks [][]Entry
	resumes = seg.next
	for r.position = position; r.position < seg.next; {
		b, found := file.next(r.position)
		if !found || b.isIndex() {
			break
		} else if b.first > r.position {
			resumes = min(resumes, b.first)
			break
		} else if len(b.entries) == 0 {
			resumes = min(resumes, b.next())
			break
		}
		if len(blocks) == 0 {
			r.stream.noteBookmark(seg.salt, bookmark{b.first, b.offset})
		}
		next := min(b.next(), seg.next) // a start may have cut the block short
		blocks = append(blocks, b.entries[r.position-b.first:next-b.first])
		if r.position, r.at = next, file.place; file.offset+blockBytes > file.chunkAt+chunkBytes {
			break
		}
	}
	r.book = file.book
	return slices.Concat(blocks...), resumes, file.close()
}

// open returns a scanner of a segment's file, at or before the block that has a position.
func (r *reader) open(seg *segment, position uint64) *scanner {
	if r.at.salt != seg.salt || r.position > position {
		r.at = place{salt: seg.salt}
	}
	if r.position != position && !r.uncached {
		r.at.offset = max(r.at.offset, r.stream.bookmarkBefore(seg.salt, position).offset)
	}
	file := scan(r.stream.files, r.stream.path(seg), r.at)
	file.book = r.book
	return file
}

// entries yields those from position first up to but not including next.
func (s *stream) entries(first, next uint64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for r := (reader{stream: s, position: first}); r.position < next; {
			entries, err := r.read(r.position)
			if err != nil {
				yield(Entry{}, err)
			}
			if err != nil || len(entries) == 0 {
				return
			}
			for _, e := range entries {
				if e.Position >= next || !yield(e, nil) {
					return
				}
			}
		}
	}
}

// Scrub reads and checks all that is on the disk, so that any damage is repaired or known of. It
// calls rest after each part, with about how many bytes that was.
func (l *Log) Scrub(ctx context.Context, rest func(bytes int)) error {
	for _, s := range []*stream{l.own, l.window} {
		r := reader{stream: s, uncached: true}
		last, _ := s.containing(unknown)
		for r.position < last.next && ctx.Err() == nil {
			r.position = max(r.position, s.first())
			if _, err := r.read(r.position); err != nil && err != ErrDropped {
				return err
			}
			rest(chunkBytes)
		}
	}
	return ctx.Err()
}
