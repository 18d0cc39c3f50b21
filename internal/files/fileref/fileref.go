// Package fileref is a file's record: the small value that spreads to every member, names the file's bytes, and lets
// whoever takes those check each piece by itself. It does no I/O.
package fileref

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"mime"
	"strings"

	"depotledger.example/depot/internal/codec"
)

const (
	// Prefix starts the stored key of each file's record. The client's key follows.
	Prefix = "\x02"

	// BytesMax bounds a file.
	BytesMax = 1 << 30
	// PieceBytes is how much is checked at once, and so the most that a dropped line sends again.
	PieceBytes = 1 << 20
	// TypeBytesMax bounds a media type, with its parameters.
	TypeBytesMax = 255
	// DefaultType is that of a file whose writer names none.
	DefaultType = "application/octet-stream"

	// version is the first byte of an encoded Ref.
	version = 1
)

// What is wrong with a client's input.
var (
	ErrTooLarge = fmt.Errorf("a file may have %d bytes (1 GiB) at most", BytesMax)
	ErrBadID    = errors.New("a file's id is 32 hexadecimal digits, as a listing gives it")
	ErrBadType  = fmt.Errorf("a file's type must be a media type such as image/jpeg, of at most %d characters of ASCII",
		TypeBytesMax)
)

// IsKey reports whether a stored key is a file's.
func IsKey(stored string) bool { return strings.HasPrefix(stored, Prefix) }

// An ID names one save of a file. It is random, and only a site that holds the bytes draws one. So nothing can come to
// refer to bytes that are being collected.
type ID [16]byte

// NewID draws one.
func NewID() (id ID) {
	rand.Read(id[:])
	return id
}

// ParseID reads what String wrote.
func ParseID(text string) (ID, error) {
	b, err := hex.DecodeString(text)
	if err != nil || len(b) != len(ID{}) {
		return ID{}, ErrBadID
	}
	return ID(b), nil
}

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// A Ref is the value of one version of a file's record.
type Ref struct {
	ID     ID
	Size   int64
	SHA256 [sha256.Size]byte
	// Root is the hash of the file's Tree. A file of one piece has neither.
	Root [sha256.Size]byte
	Type string
}

// Pieces returns how many the file has. Only the last may be short.
func (r Ref) Pieces() int { return int((r.Size + PieceBytes - 1) / PieceBytes) }

// PieceSize returns the bytes of one piece.
func (r Ref) PieceSize(piece int) int { return int(min(PieceBytes, r.Size-int64(piece)*PieceBytes)) }

// Append encodes r.
func (r Ref) Append(b []byte) []byte {
	b = append(codec.AppendUint(append(append(b, version), r.ID[:]...), r.Size), r.SHA256[:]...)
	if r.TreeSize() > 0 {
		b = append(b, r.Root[:]...)
	}
	return append(b, r.Type...)
}

// Parse reads what Append wrote.
func Parse(value []byte) (r Ref, _ error) {
	in := codec.NewReader(value)
	known := in.Uint() == version
	copy(r.ID[:], in.Take(uint64(len(r.ID))))
	size := in.Uint()
	if !known || size > BytesMax {
		return Ref{}, codec.ErrMalformed
	}
	r.Size = int64(size)
	if copy(r.SHA256[:], in.Take(sha256.Size)); r.TreeSize() > 0 {
		copy(r.Root[:], in.Take(sha256.Size))
	}
	if r.Type = string(in.Rest()); in.Failed() || !fitsInHeader(r.Type) {
		return Ref{}, codec.ErrMalformed
	}
	return r, nil
}

// CheckType returns the type to store for the one that a client gave, which may be empty.
func CheckType(given string) (string, error) {
	if given = strings.Trim(given, " "); given == "" {
		return DefaultType, nil
	}
	kind, _, err := mime.ParseMediaType(given)
	if err != nil || !strings.Contains(kind, "/") || !fitsInHeader(given) {
		return "", ErrBadType
	}
	return given, nil
}

func fitsInHeader(text string) bool {
	return text != "" && len(text) <= TypeBytesMax &&
		!strings.ContainsFunc(text, func(c rune) bool { return c < ' ' || c > '~' })
}
