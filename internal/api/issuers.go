package api

import (
	"encoding/json"
	"errors"

	"depotledger.example/depot/internal/auth/issuer"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/system/declared"
)

// issuerBytesMax has room for the most keys, each with its certificate.
const issuerBytesMax = 128 << 10

var issuerDeclarations = declarable{
	kind: declared.Issuers, bytesMax: issuerBytesMax,
	check: func(_ *call, body []byte) ([]byte, error) {
		var d issuer.Declaration
		if err := parseJSON(body, &d); err != nil {
			return nil, err
		}
		checked, err := issuer.New(d)
		if err != nil {
			return nil, err
		}
		return json.Marshal(checked.Declaration)
	},
	settle: func(e declared.Entry) []byte {
		text, _ := json.Marshal(issuer.Settle(e)) // its keys have been parsed
		return text
	},
}

// grantOf verifies a token of the cluster's or of a provider's. current returns the declarations to judge the latter by.
func (s *server) grantOf(text string, current func() (*declared.Snapshot, error)) (*token.Grant, error) {
	now := s.backend.Now()
	if !s.issuers.Of(s.backend.LastDeclared()).Knows(text) { // or the cluster's verifier would parse it in every call
		if grant, err := s.tokens.Verify(text, now); !errors.Is(err, token.ErrInvalid) || !issuer.IsToken(text) {
			return grant, err
		}
	}
	declarations, err := current() // an old disk may have keys that have been withdrawn since, and lack a block
	if err != nil {
		return nil, err
	}
	grant, err := s.issuers.Of(declarations).Verify(text, s.tokens.Edge(), now)
	if err != nil {
		return nil, err
	} else if _, blocked := s.blocks.Of(declarations).Find(grant.Name); blocked {
		return nil, unauthenticated.with("%s has been shut out", grant.Name)
	}
	return grant, nil
}
