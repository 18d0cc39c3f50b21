package shelf

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// cachedBytesMin is the least that a cached copy counts as, which bounds how many there are to remember.
const cachedBytesMin = 64 << 10

// A cache remembers the size and the last use of each Cached copy.
type cache struct {
	mu      sync.Mutex
	entries map[Name]cached
	bytes   int64
}

type cached struct {
	bytes  int64
	usedAt time.Time
}

func (c *cache) note(name Name, entry cached) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries == nil {
		c.entries = map[Name]cached{}
	}
	c.bytes += entry.bytes - c.entries[name].bytes
	c.entries[name] = entry
}

func (c *cache) forget(name Name) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes -= c.entries[name].bytes
	delete(c.entries, name)
}

// leastUsed returns the copies to remove in order to free so many bytes.
func (c *cache) leastUsed(bytes int64) []Name {
	c.mu.Lock()
	defer c.mu.Unlock()
	names := slices.SortedFunc(maps.Keys(c.entries), func(a, b Name) int {
		return c.entries[a].usedAt.Compare(c.entries[b].usedAt)
	})
	for i, name := range names {
		if bytes -= c.entries[name].bytes; bytes <= 0 {
			return names[:i+1]
		}
	}
	return names
}

func (c *cache) size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

// noteCached counts a cached copy as used now. It needs the shard's lock.
func (s *Store) noteCached(name Name) {
	if info, err := s.opts.FS.Stat(s.copyPath(Cached, name)); err == nil {
		s.cache.note(name, cached{max(info.Size(), cachedBytesMin), time.Now()})
	}
}

// LoadCache finds the copies that earlier runs have cached. Until then, TrimCache does not count them.
func (s *Store) LoadCache() {
	for shard := range Shards {
		names, _ := s.Names(Cached, shard) // the sweeps meet the same trouble, and report it
		for _, name := range names {
			unlock := s.lock(name)
			if info, err := s.opts.FS.Stat(s.copyPath(Cached, name)); err == nil {
				s.cache.note(name, cached{max(info.Size(), cachedBytesMin), info.ModTime()})
			}
			unlock()
		}
	}
}

// MayCache reports whether a file of some size is worth caching. One that would push out most of the others is not.
func (s *Store) MayCache(size int64) bool { return max(size, cachedBytesMin) <= s.opts.CacheBytes/2 }

// TrimCache removes the least recently used copies while there are too many, or the disk is short of room.
// It goes a little further than it must, so that it seldom has to sort them.
func (s *Store) TrimCache() {
	if size := s.cache.size(); size > 0 {
		if excess := max(size-s.opts.CacheBytes, -s.opts.Room()); excess > 0 {
			s.evict(excess + s.opts.CacheBytes/16)
		}
	}
}

func (s *Store) evict(bytes int64) {
	for _, name := range s.cache.leastUsed(bytes) {
		if s.Move(name, Cached, Nowhere) == ErrAbsent {
			s.cache.forget(name)
		}
	}
}
