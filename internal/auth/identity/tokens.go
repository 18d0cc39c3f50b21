package identity

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"depotledger.example/depot/internal/auth/token"
)

// briefLife is how long a token from BriefToken lasts. It allows for a member's clock being a little fast.
const briefLife = 5 * time.Minute

// NewGrant returns a grant of the given rights, under a fresh id that this cluster can revoke.
func (a *Authority) NewGrant(rights ...token.Right) token.Grant {
	return token.NewGrant(a.tokenKey.Public().(ed25519.PublicKey), rights...)
}

// TokenKey returns the key that signs tokens, for a simulation that has no folder in which to list them.
func (a *Authority) TokenKey() ed25519.PrivateKey { return a.tokenKey }

// Token returns a bearer token for the grant, valid at every member. The grant is
// first added to the authority's list, so that no token exists that cannot be revoked.
func (a *Authority) Token(g token.Grant) (string, error) {
	text, err := token.Sign(a.tokenKey, g)
	if err != nil {
		return "", err
	}
	list, err := os.OpenFile(filepath.Join(a.dir, grantsFile), os.O_RDWR|os.O_CREATE|os.O_APPEND, secret)
	if err == nil {
		err = errors.Join(appendGrant(list, g), list.Sync(), list.Close())
	}
	if err != nil {
		return "", fmt.Errorf("record the token: %w", err)
	}
	return text, nil
}

// appendGrant first ends any line that a full disk has cut short.
func appendGrant(list *os.File, g token.Grant) error {
	before, readErr := io.ReadAll(list)
	line, err := json.Marshal(g)
	if err = errors.Join(readErr, err); err != nil {
		return err
	} else if len(before) > 0 && !bytes.HasSuffix(before, []byte("\n")) {
		line = append([]byte("\n"), line...)
	}
	_, err = list.Write(append(line, '\n'))
	return err
}

// BriefToken returns a token with every right that soon expires, and is not listed.
// It spares an operator showing a depot a token that is worth stealing. A call that it has begun may outlast it.
func (a *Authority) BriefToken(name string) (string, error) {
	if a.previous != nil {
		a = a.previous // which every member accepts, whether or not it has its new identity
	}
	g := a.NewGrant(token.Admin)
	g.Name, g.Expires, g.LetsFinish = name, time.Now().Add(briefLife), true
	return token.Sign(a.tokenKey, g)
}

// Grants returns the tokens that Token has made, oldest first: current ones, and
// during a rotation those of the old key, which stop working when it is finished.
func (a *Authority) Grants() (current, old []token.Grant, err error) {
	if a.previous != nil {
		if old, _, err = a.previous.Grants(); err != nil {
			return nil, nil, err
		}
	}
	path := filepath.Join(a.dir, grantsFile)
	text, err := os.ReadFile(path)
	for n, line := range bytes.Split(text, []byte("\n")) {
		var g token.Grant
		if json.Unmarshal(line, &g) == nil {
			current = append(current, g)
		} else if !cutShort(line) {
			return nil, nil, fmt.Errorf("line %d of %s is damaged", n+1, path)
		}
	}
	return current, old, err
}

// cutShort reports whether a line is only the start of a grant, whose token was therefore never given out.
func cutShort(line []byte) bool {
	err := json.NewDecoder(bytes.NewReader(line)).Decode(new(token.Grant))
	return errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF)
}

// HasSigned reports whether a token is one of this cluster's.
func (a *Authority) HasSigned(text string) bool {
	_, err := token.NewVerifier(a.cluster.TokenKeys...).Verify(text, time.Now())
	return err == nil
}
