package schema

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
)

func heapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // for the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestACompiledSchemaIsNoLargerThanItIsCharged(t *testing.T) {
	patterns := func(n int, pattern string) string {
		return `{"properties":{` + list(n, numbered(`"%d":{"pattern":"`+pattern+`"}`)) + `}}`
	}
	for name, text := range map[string]string{
		"part":       part,
		"names":      patterns(12, `^[\\p{L}\\p{N} .,-]{1,2%02[1]d}$`),
		"repeats":    patterns(4, `^[a-z]{1,1000}%[1]d$`),
		"tables":     patterns(4, strings.Repeat(`\\pL`, 115)+`%[1]d`),
		"patterns":   patterns(1000, `%[1]d`),
		"properties": `{"properties":{` + list(1000, numbered(`"%d":{"minimum":1e400}`)) + `}}`,
		"constants":  `{"default":[` + strings.Repeat(`[[]],`, 12_000) + `0]}`,
	} {
		checkOf(t, text)
		kept, before := make([]*Schema, 4), heapBytes()
		for i := range kept {
			kept[i], _ = Compile([]byte(text))
		}
		if took := (heapBytes() - before) / len(kept); took > kept[0].bytes || kept[0].bytes > requestBytesMax/2 {
			t.Errorf("%s takes %d bytes, and is charged %d", name, took, kept[0].bytes)
		}
		runtime.KeepAlive(kept)
	}
}

func TestAllCompiledSchemasTogetherAreBounded(t *testing.T) {
	const schemas = 250
	var rules Rules
	for i := range schemas {
		text := `{"required":["a"],"properties":{` + list(4, numbered(`"%d":{"pattern":"^[a-z]{1,1000}%[1]d-`+fmt.Sprint(i)+`$"}`)) + `}}`
		rules.Add("s", fmt.Sprint(i, "/"), []byte(text), &Rules{})
	}
	before, batch := heapBytes(), rules.NewRequest()
	var inBatch error
	for i := range schemas {
		_, inBatch = batch.For(fmt.Sprint(i, "/"), false).Validate([]byte(`{"a":1}`), DocumentWorkMax)
		if _, err := rules.NewRequest().For(fmt.Sprint(i, "/"), false).Validate([]byte(`{}`), DocumentWorkMax); !errors.Is(err, ErrInvalid) {
			t.Fatalf("schema %d: %v", i, err)
		}
	}
	if took := heapBytes() - before; took > cacheBytes || !errors.Is(inBatch, ErrTooCostly) {
		t.Errorf("they take %d bytes, and a write that uses them all gets %v", took, inBatch)
	}
	runtime.KeepAlive(batch)
}
