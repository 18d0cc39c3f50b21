package token

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"slices"
)

// A token's id is random letters, followed by a check of them and of the cluster's key.
// Members keep no list of tokens, so only the check can show that an id in a revocation is
// mistyped or another cluster's. It proves nothing else: anybody can compute one.
const (
	idLetters    = 26
	checkLetters = 8
)

var idEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567")

func newID(key ed25519.PublicKey) string {
	var random [idLetters]byte
	rand.Read(random[:]) // never fails
	return withCheck(key, idEncoding.EncodeToString(random[:])[:idLetters-checkLetters])
}

func withCheck(key ed25519.PublicKey, letters string) string {
	sum := sha256.Sum256(slices.Concat(key, []byte(letters)))
	return letters + idEncoding.EncodeToString(sum[:])[:checkLetters]
}

// IsID reports whether id is one that this cluster could have given a token.
func (v *Verifier) IsID(id string) bool {
	return len(id) == idLetters && slices.ContainsFunc(v.keys, func(key ed25519.PublicKey) bool {
		return id == withCheck(key, id[:idLetters-checkLetters])
	})
}
