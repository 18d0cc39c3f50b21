package identity

import (
	"crypto/tls"
	"fmt"
	"os"
	"sync"
)

// A keyPair is a certificate and its key, in files that may be replaced while they are in use.
type keyPair struct {
	certFile, keyFile string
	check             func(tls.Certificate) error

	mu   sync.Mutex
	cert *tls.Certificate
	read os.FileInfo // of certFile, when it was last read
}

func loadKeyPair(certFile, keyFile string, check func(tls.Certificate) error) (*keyPair, error) {
	p := &keyPair{certFile: certFile, keyFile: keyFile, check: check}
	return p, p.load()
}

func (p *keyPair) load() error {
	cert, err := tls.LoadX509KeyPair(p.certFile, p.keyFile)
	if err == nil {
		err = p.check(cert)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", p.certFile, err)
	}
	p.cert = &cert
	return nil
}

// current returns the certificate, reading the files again if it has changed. Files
// that are half copied, or fail the check, leave the old one in use.
func (p *keyPair) current() *tls.Certificate {
	p.mu.Lock()
	defer p.mu.Unlock()
	if info, err := os.Stat(p.certFile); err == nil && !unchanged(p.read, info) && p.load() == nil {
		p.read = info
	}
	return p.cert
}

func unchanged(old, now os.FileInfo) bool {
	return old != nil && os.SameFile(old, now) && old.ModTime().Equal(now.ModTime()) && old.Size() == now.Size()
}

// clientCipherSuites are those of TLS 1.2 that have forward secrecy and authenticated encryption, as all of 1.3's do.
var clientCipherSuites = []uint16{
	tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
	tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
	tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
}

// serverTLS takes TLS 1.2, which is the most that many proxies offer to an upstream by default.
func (p *keyPair) serverTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		CipherSuites:   clientCipherSuites,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return p.current(), nil },
	}
}
