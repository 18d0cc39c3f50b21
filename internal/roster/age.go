package roster

import (
	"fmt"

	"depotledger.example/depot/internal/causal"
)

// An Age covers every edit that may have changed the ranges which a give-up has emptied.
// It is no field of Salvage, since a fact's key is a hash of the fields that release 2.0 knows.
type Age struct {
	Edits causal.Clock `json:"edits"`
}

// AgeKey returns the key of the Age of the give-up that began a generation.
func AgeKey(generation uint64) string { return fmt.Sprintf("%s~age/%016x", Prefix, generation) }
