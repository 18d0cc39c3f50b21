package fault

import (
	"bytes"
	"encoding/binary"
)

// A log's file is a run of blocks. Each header begins with blockMagic, and counts the block's entries at blockEntriesAt.
const blockMagic, blockEntriesAt = "DLG\x03", 16

// sharesBlock reports whether a log's file has a key in a block with other entries, which a flipped bit would take too.
// Writes that share a sync share a block.
func sharesBlock(log []byte, key string) bool {
	before, _, found := bytes.Cut(log, []byte(key))
	header := bytes.LastIndex(before, []byte(blockMagic))
	return found && header >= 0 && binary.BigEndian.Uint32(log[header+blockEntriesAt:]) != 1
}
