package identity

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	authorityCertFile = "ca.crt"
	authorityKeyFile  = "ca.key"
	tokenKeyFile      = "token.key"
	memberCertFile    = "member.crt"
	memberKeyFile     = "member.key"
	clusterFile       = "cluster.json"
	grantsFile        = "tokens.jsonl"
	endorsementFile   = "endorsement.crt"
	successorDir      = "next"

	certificateBlock = "CERTIFICATE"
	keyBlock         = "PRIVATE KEY"

	public fs.FileMode = 0o644
	secret fs.FileMode = 0o600
)

// A file is one that is to be written to an identity's or the authority's folder.
type file struct {
	name string
	mode fs.FileMode
	data []byte
}

func (f file) write(dir string) error {
	out, err := os.OpenFile(filepath.Join(dir, f.name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, f.mode)
	if err != nil {
		return err
	}
	_, err = out.Write(f.data)
	return errors.Join(err, out.Sync(), out.Close())
}

// createFolder durably makes a private folder that did not exist. A member
// that loses its identity in a power cut cannot start.
func createFolder(dir string, files ...file) error {
	parent := filepath.Dir(dir)
	if err := os.MkdirAll(parent, 0o755); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	for _, f := range files {
		if err := f.write(dir); err != nil {
			return err
		}
	}
	return errors.Join(syncDir(dir), syncDir(parent))
}

// replaceFiles durably puts files in place of those in dir, each in one step.
func replaceFiles(dir string, files ...file) error {
	for _, f := range files {
		path := filepath.Join(dir, f.name)
		if err := (file{f.name + ".new", f.mode, f.data}).write(dir); err != nil {
			return err
		}
		if err := os.Rename(path+".new", path); err != nil {
			return err
		}
	}
	return syncDir(dir)
}

func syncDir(dir string) error { return disk.SyncDir(vfs.Default, dir) }

func encodePEM(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

func encodeKey(key any) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return encodePEM(keyBlock, der), err
}

func readPEM[T any](path, kind string, parse func(der []byte) (T, error)) (parsed T, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return parsed, err
	}
	block, _ := pem.Decode(text)
	if block == nil || block.Type != kind {
		return parsed, fmt.Errorf("%s holds no PEM block of type %s", path, kind)
	}
	if parsed, err = parse(block.Bytes); err != nil {
		return parsed, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

func readKey[K any](path string) (key K, err error) {
	parsed, err := readPEM(path, keyBlock, x509.ParsePKCS8PrivateKey)
	if err != nil {
		return key, err
	}
	key, ok := parsed.(K)
	if !ok {
		return key, fmt.Errorf("%s holds the wrong kind of key", path)
	}
	return key, nil
}

func readCertificate(path string) (*x509.Certificate, error) {
	return readPEM(path, certificateBlock, x509.ParseCertificate)
}

func readRoots(path string) (*x509.CertPool, error) {
	text, err := os.ReadFile(path)
	roots := x509.NewCertPool()
	if err == nil && !roots.AppendCertsFromPEM(text) {
		err = fmt.Errorf("%s holds no certificate", path)
	}
	return roots, err
}
