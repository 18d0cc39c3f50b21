package identity

import (
	"crypto/tls"
	"errors"
	"fmt"

	"depotledger.example/depot/internal/causal"
)

// PeerServerTLS accepts only members of this cluster.
//
// Every handshake is a full one: a resumed session would carry a certificate
// that has since been replaced.
func (id *Identity) PeerServerTLS() *tls.Config {
	config := id.APITLS()
	config.MinVersion = tls.VersionTLS13
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.ClientCAs = id.roots
	config.SessionTicketsDisabled = true
	return config
}

// PeerClientTLS connects only to the wanted member of this cluster, at
// whatever address it answers.
func (id *Identity) PeerClientTLS(want causal.MemberID) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		RootCAs:    id.roots,
		ServerName: peerHost,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return id.keyPair.current(), nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			got, err := PeerID(state)
			if err == nil && got != want {
				return fmt.Errorf("called member %d, but member %d answered", want, got)
			}
			return err
		},
	}
}

// APITLS serves the client API under the member's certificate.
func (id *Identity) APITLS() *tls.Config { return id.keyPair.serverTLS() }

// CustomTLS serves the client API under a certificate from another authority, such as the company's.
func CustomTLS(certFile, keyFile string) (*tls.Config, error) {
	pair, err := loadKeyPair(certFile, keyFile, func(tls.Certificate) error { return nil })
	if err != nil {
		return nil, err
	}
	return pair.serverTLS(), nil
}

// PeerID returns the member at the other end of a finished handshake.
func PeerID(state tls.ConnectionState) (causal.MemberID, error) {
	if len(state.VerifiedChains) == 0 {
		return 0, errors.New("the peer showed no certificate of this cluster")
	}
	return memberID(state.VerifiedChains[0][0])
}
