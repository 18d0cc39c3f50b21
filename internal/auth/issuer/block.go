package issuer

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"strings"

	"depotledger.example/depot/internal/system/declared"
)

// A Block shuts a person out, whichever issuer names them. It is apart from the issuers, so that no change of one can undo it,
// and it holds beside a concurrent lifting.
type Block struct {
	Person string `json:"person"`
}

// fold ignores case, as most providers do in names and addresses. Some capitals have two small letters, as Σ has.
func fold(person string) string { return strings.ToLower(strings.ToUpper(person)) }

// Name returns that of the block's declaration, which cannot have every character that a person's name can.
func (b Block) Name() string {
	sum := sha256.Sum256([]byte(strings.ToLower(b.Person))) // and not fold, or stored blocks could not be lifted
	return hex.EncodeToString(sum[:16])
}

// Blocks are those in force.
type Blocks map[string]Block

// ReadBlocks reads the entries of [declared.Blocks].
func ReadBlocks(entries []declared.Entry) Blocks {
	blocks := Blocks{}
	for _, e := range entries {
		var b Block
		if json.Unmarshal(e.Latest(), &b) == nil {
			blocks[fold(b.Person)] = b
		}
	}
	return blocks
}

// Find returns the block of a person.
func (bs Blocks) Find(person string) (b Block, blocked bool) {
	if len(bs) > 0 {
		b, blocked = bs[fold(person)]
	}
	return b, blocked
}
