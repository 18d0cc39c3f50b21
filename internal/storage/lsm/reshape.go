package lsm

import (
	"bytes"
	"slices"
)

// reshape splits large partitions and joins small ones. It rewrites no table.
func (c *compactor) reshape(partitions []partition, bytesMax int64) (reshaped []partition) {
	for _, p := range partitions {
		last := len(reshaped) - 1
		if last >= 0 && c.joinable(&reshaped[last], &p, bytesMax) {
			reshaped[last] = partition{span: span{reshaped[last].from, p.to}}.with(slices.Concat(reshaped[last].tables, p.tables)...)
		} else {
			reshaped = p.appendSplit(reshaped, bytesMax)
		}
	}
	return reshaped
}

func (c *compactor) joinable(low, high *partition, bytesMax int64) bool {
	return low.bytes()+high.bytes() < bytesMax/4 &&
		!slices.ContainsFunc(c.tree.opts.Fences, func(fence []byte) bool { return bytes.Equal(fence, high.from) })
}

// appendSplit splits only where a virtual table begins, so that little of a base table is
// kept for one half after the other has been compacted.
func (p partition) appendSplit(partitions []partition, bytesMax int64) []partition {
	if max(p.baseBytes, p.l0Bytes) <= bytesMax { // their sum swings with each compaction
		return append(partitions, p)
	}
	var at []byte
	smaller := p.bytes() / 4 // the least that a half may have
	for _, candidate := range p.tables {
		if below := p.bytesBelow(candidate.from); min(below, p.bytes()-below) > smaller {
			at, smaller = candidate.from, min(below, p.bytes()-below)
		}
	}
	if at == nil {
		return append(partitions, p)
	}
	partitions = partition{span: span{p.from, at}}.with(p.tables...).appendSplit(partitions, bytesMax)
	return partition{span: span{at, p.to}}.with(p.tables...).appendSplit(partitions, bytesMax)
}

func (p *partition) bytesBelow(key []byte) (n int64) {
	for _, table := range p.tables {
		if !isBelow(key, table.to) {
			n += table.bytes
		} else if isBelow(table.from, key) {
			n += newVirtualTable(table.file, span{table.from, key}).bytes
		}
	}
	return n
}
