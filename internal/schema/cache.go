package schema

import (
	"math"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// cacheBytes bounds the compiled schemas of a site. One can be thousands of times as large as its text.
	cacheBytes = 32 << 20
	// requestBytesMax bounds those that one write uses, so that it does not push its own out of the cache.
	requestBytesMax = 24 << 20
)

// A source is a schema's text. Its address names it in a cache.
type source struct{ text []byte }

// A cache keeps the compiled schemas that were used last. It is safe for concurrent use.
type cache struct {
	kept      *lru.Cache[*source, compilation]
	compiling sync.Mutex // guards bytes
	bytes     int
}

type compilation struct {
	schema *Schema
	err    error
	bytes  int
}

func newCache() *cache {
	kept, _ := lru.New[*source, compilation](math.MaxInt) // it refuses only a size below one
	return &cache{kept: kept}
}

func (c *cache) compile(s *source) compilation {
	if made, found := c.kept.Get(s); found {
		return made
	}
	c.compiling.Lock()
	defer c.compiling.Unlock()
	made, found := c.kept.Get(s)
	if found {
		return made
	}
	made.bytes = objectBytes
	if made.schema, made.err = Compile(s.text); made.err == nil {
		made.bytes += made.schema.bytes
	}
	for c.bytes += made.bytes; c.bytes > max(cacheBytes, made.bytes); {
		_, oldest, _ := c.kept.RemoveOldest()
		c.bytes -= oldest.bytes
	}
	c.kept.Add(s, made)
	return made
}
