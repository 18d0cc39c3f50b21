package wal

import "context"

// A reader walks one stream's files, remembering where the next block starts.
type reader struct {
	stream   *stream
	position uint64 // of the block at at
	at       place
}

// read returns some entries from position on. Those that are damaged come as Lost holes.
func (r *reader) read(position uint64) (entries []Entry, err error) {
	seg, err := r.stream.containing(position)
	if err != nil || position >= seg.next {
		return nil, err
	}
	if r.at.salt != seg.salt || r.position > position {
		r.at = place{salt: seg.salt}
	}
	file := scan(r.stream.files, r.stream.path(&seg), r.at)
	resumes := seg.next // where the entries go on, if the first is damaged
	for r.position = position; r.position < seg.next; {
		b, found := file.next(r.position)
		if !found || b.first > r.position || len(b.entries) == 0 {
			if found {
				resumes = min(resumes, max(b.first, position+1))
			}
			break
		}
		entries = append(entries, b.entries[r.position-b.first:]...)
		if r.position, r.at = b.next(), file.place; file.offset+blockBytes > file.chunkAt+chunkBytes {
			break
		}
	}
	if err := file.close(); err != nil || len(entries) > 0 {
		return entries, err
	}
	if _, err := r.stream.containing(position); err != nil {
		return nil, err // the file has just been dropped
	}
	if r.stream.noteDamage(seg.first) {
		r.stream.onDamage()
	}
	for ; r.position < resumes && len(entries) < readEntriesMax; r.position++ {
		entries = append(entries, Entry{Position: r.position, Lost: true})
	}
	return entries, nil
}

// Scrub reads and checks all that is on the disk, so that Damaged knows of any damage. It
// calls rest after each part, with about how many bytes that was.
func (l *Log) Scrub(ctx context.Context, rest func(bytes int)) error {
	for _, s := range []*stream{l.kept, l.window} {
		r := reader{stream: s}
		last, _ := s.containing(unknown)
		for r.position < last.next && ctx.Err() == nil {
			oldest, _ := s.oldest()
			r.position = max(r.position, oldest.first)
			if _, err := r.read(r.position); err != nil && err != ErrDropped {
				return err
			}
			rest(chunkBytes)
		}
	}
	return ctx.Err()
}
