// Package signed turns contexts and sessions into the opaque strings that
// clients carry, and back.
//
// A signed string is base64url of a format byte, a payload and a MAC under the
// cluster's secret. So what opens was made by a member of this cluster, and a
// context was made for the key that it is used with. Nothing expires. A context
// is encrypted too, since its amounts and its hash would give away what was written.
package signed

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash"
	"slices"
	"sync"

	"depotledger.example/depot/internal/causal"
)

var (
	// ErrBadContext is returned for a context that does not open.
	ErrBadContext = errors.New("the context is damaged, or belongs to another key or cluster")
	// ErrOldContext is the ErrBadContext of one that release 1.x issued.
	ErrOldContext error = oldContextError{}
	// ErrBadSession is returned for a session that does not open.
	ErrBadSession = errors.New("the session is damaged, or belongs to another cluster")
)

type oldContextError struct{}

func (oldContextError) Error() string {
	return "the context is from before the upgrade to release 2.0: read the key again"
}
func (oldContextError) Unwrap() error { return ErrBadContext }

// The format byte gives the kind in its high half and the version in its low
// half. The MAC covers it, so one kind never opens as the other.
const (
	formatContext = 0x13
	// Release 1.x issued these two.
	formatOldContext, formatOldEncrypted = 0x11, 0x12

	formatSession = 0x21
)

const (
	macBytes = 16
	// Up to shortBytes, crypt counts the blocks itself. cipher.NewCTR allocates 512 bytes, which was a sixth of a scan's garbage.
	shortBytes = 128
	// A session's mark follows its first three numbers.
	markAt, sessionBytes = 24, 48
	// One of release 1.x has the same three numbers, and a fourth that means nothing now.
	unmarkedSessionBytes = 32
)

var encoding = base64.RawURLEncoding.Strict()

// A Signer signs and opens under one secret. It is safe for concurrent use.
type Signer struct {
	macs  sync.Pool // of *mac: keying an HMAC costs more than using it
	block cipher.Block
}

// A Session is a moment in one replica's history, as the replica describes it.
type Session struct {
	Origin          causal.Origin
	Position, Began uint64
	Mark            causal.Head
}

// New returns a signer for the cluster that has this secret.
func New(secret []byte) *Signer {
	s := new(Signer)
	s.macs.New = func() any { return &mac{hash: hmac.New(sha256.New, secret)} }
	key, _ := hkdf.Key(sha256.New, secret, nil, "contexts", 32) // it fails only for a far longer key
	s.block, _ = aes.NewCipher(key)                             // and this for a key of another length
	return s
}

// AppendContext appends the signed form of a context that was read from key.
func (s *Signer) AppendContext(dst []byte, key string, c causal.Context) []byte {
	m := s.macs.Get().(*mac)
	defer s.macs.Put(m)
	m.message = c.Append(append(m.message[:0], formatContext))
	m.message = append(m.message, m.tag(key, m.message)...)
	s.crypt(m, m.message)
	return encoding.AppendEncode(dst, m.message)
}

// crypt encrypts or decrypts the payload of a signed string. Its MAC is the nonce, so a retry gets the same text.
func (s *Signer) crypt(m *mac, raw []byte) {
	payload, tag := raw[1:len(raw)-macBytes], raw[len(raw)-macBytes:]
	if len(payload) > shortBytes {
		cipher.NewCTR(s.block, tag).XORKeyStream(payload, payload)
		return
	}
	high, low := binary.BigEndian.Uint64(tag), binary.BigEndian.Uint64(tag[8:])
	for len(payload) > 0 {
		stream := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(m.block[:0], high), low)
		s.block.Encrypt(stream, stream)
		payload = payload[subtle.XORBytes(payload, payload, stream):]
		if low++; low == 0 {
			high++
		}
	}
}

// OpenContext returns the context in text, if it was signed for key.
func (s *Signer) OpenContext(key, text string) (causal.Context, error) {
	m := s.macs.Get().(*mac)
	defer s.macs.Put(m)
	raw := m.decode(text)
	if raw != nil && (raw[0] == formatOldContext || raw[0] == formatOldEncrypted) {
		return causal.Context{}, ErrOldContext
	} else if raw != nil {
		s.crypt(m, raw)
	}
	payload, ok := m.open(formatContext, key, raw)
	if !ok {
		return causal.Context{}, ErrBadContext
	}
	c, err := causal.ParseContext(payload) // which copies what it keeps
	if err != nil {
		return causal.Context{}, ErrBadContext
	}
	return c, nil
}

// OpenOldContext returns the encoded context in text, if release 1.x signed that for key, and otherwise nil.
func (s *Signer) OpenOldContext(key, text string) []byte {
	m := s.macs.Get().(*mac)
	defer s.macs.Put(m)
	raw, format := m.decode(text), byte(formatOldContext)
	if raw != nil && raw[0] == formatOldEncrypted {
		s.crypt(m, raw)
		format = formatOldEncrypted
	}
	if payload, ok := m.open(format, key, raw); ok {
		return slices.Clone(payload)
	}
	return nil
}

// Session signs a moment in one replica's history. The origin names the member.
func (s *Signer) Session(at Session) string {
	m := s.macs.Get().(*mac)
	defer s.macs.Put(m)
	m.message = append(m.message[:0], formatSession)
	m.message = binary.BigEndian.AppendUint64(m.message, uint64(at.Origin))
	m.message = binary.BigEndian.AppendUint64(m.message, at.Position) // clients order sessions by these bytes, and the next
	m.message = binary.BigEndian.AppendUint64(m.message, at.Began)
	for _, n := range []uint64{uint64(at.Mark.Origin), at.Mark.Counter, uint64(at.Mark.Digest)} {
		m.message = binary.BigEndian.AppendUint64(m.message, n)
	}
	m.message = append(m.message, m.tag("", m.message)...)
	s.crypt(m, m.message[markAt:]) // its hash would give away what was written
	return encoding.EncodeToString(m.message)
}

// OpenSession returns the moment in text.
func (s *Signer) OpenSession(text string) (Session, error) {
	m := s.macs.Get().(*mac)
	defer s.macs.Put(m)
	raw := m.decode(text)
	marked := len(raw) == 1+sessionBytes+macBytes
	if marked {
		s.crypt(m, raw[markAt:])
	} else if len(raw) != 1+unmarkedSessionBytes+macBytes {
		return Session{}, ErrBadSession
	}
	payload, ok := m.open(formatSession, "", raw)
	if !ok {
		return Session{}, ErrBadSession
	}
	number := func(i int) uint64 { return binary.BigEndian.Uint64(payload[8*i:]) }
	var mark causal.Head
	if marked {
		mark = causal.Head{Dot: causal.Dot{Origin: causal.Origin(number(3)), Counter: number(4)}, Digest: causal.Hash(number(5))}
	}
	return Session{causal.Origin(number(0)), number(1), number(2), mark}, nil
}

// A mac is a keyed hash with buffers to reuse.
type mac struct {
	hash    hash.Hash
	message []byte
	scratch []byte
	block   [aes.BlockSize]byte
}

// tag is valid until the next call. The key's length goes first, so that no
// byte can move between the key and the message.
func (m *mac) tag(key string, message []byte) []byte {
	m.scratch = append(binary.AppendUvarint(m.scratch[:0], uint64(len(key))), key...)
	m.hash.Reset()
	m.hash.Write(m.scratch)
	m.hash.Write(message)
	m.scratch = m.hash.Sum(m.scratch[:0])
	return m.scratch[:macBytes]
}

// decode returns the bytes of a signed string, which are valid until m is used again, or nil.
func (m *mac) decode(text string) []byte {
	raw, err := encoding.AppendDecode(m.message[:0], []byte(text))
	m.message = raw
	// Decoding skips line ends, which would give one text many spellings.
	if err != nil || encoding.EncodedLen(len(raw)) != len(text) || len(raw) < 1+macBytes {
		return nil
	}
	return raw
}

func (m *mac) open(format byte, key string, raw []byte) (payload []byte, ok bool) {
	if raw == nil || raw[0] != format {
		return nil, false
	}
	message, tag := raw[:len(raw)-macBytes], raw[len(raw)-macBytes:]
	return message[1:], hmac.Equal(tag, m.tag(key, message))
}
