package identity

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
)

const (
	clusterFormat = 1
	secretBytes   = 32
)

// A cluster is what all members have in common: the contents of cluster.json.
type cluster struct {
	Format   int               `json:"format"`
	Secret   []byte            `json:"secret"`
	TokenKey ed25519.PublicKey `json:"token_key"`
	Members  []roster.Member   `json:"members"`
}

func (c cluster) encode() ([]byte, error) {
	text, err := json.Marshal(c)
	return append(text, '\n'), err
}

func readCluster(dir string) (cluster, error) {
	path := filepath.Join(dir, clusterFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return cluster{}, err
	}
	var c cluster
	switch err := json.Unmarshal(text, &c); {
	case err != nil:
		return cluster{}, fmt.Errorf("%s: %w", path, err)
	case c.Format != clusterFormat:
		return cluster{}, fmt.Errorf("%s has format %d, and this version reads format %d", path, c.Format, clusterFormat)
	case len(c.Secret) != secretBytes || len(c.TokenKey) != ed25519.PublicKeySize:
		return cluster{}, fmt.Errorf("%s: the cluster's keys are damaged", path)
	}
	return c, nil
}

var memberName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// maxAddressBytes fits the longest DNS name and a port.
const maxAddressBytes = 260

// CheckMember says why m could not be given an identity, if it could not.
func CheckMember(m roster.Member) error {
	host, portText, _ := net.SplitHostPort(m.Address)
	port, err := strconv.ParseUint(portText, 10, 16)
	switch {
	case !memberName.MatchString(m.Name):
		return fmt.Errorf("bad member name %q: use up to 63 letters, digits, dots, dashes and underscores, starting with a letter or digit", m.Name)
	case strings.EqualFold(m.Name, AdminDir):
		return fmt.Errorf("no member may be called %q: that folder holds the authority", m.Name)
	case m.ID == 0 || m.ID > causal.MaxMemberID:
		return fmt.Errorf("the id of member %s must be from 1 to %d", m.Name, causal.MaxMemberID)
	case host == "" || err != nil || port == 0 || len(m.Address) > maxAddressBytes:
		return fmt.Errorf("the address of member %s must be host:port, not %q", m.Name, m.Address)
	}
	return nil
}

// checkMembers refuses a list whose members could not each have a folder and
// a certificate of their own.
func checkMembers(members []roster.Member) error {
	if len(members) == 0 {
		return errors.New("a cluster needs at least one member")
	} else if len(members) > roster.MembersMax {
		return fmt.Errorf("a cluster can have at most %d members", roster.MembersMax)
	}
	ids, names := map[causal.MemberID]bool{}, map[string]bool{}
	for _, m := range members {
		if err := CheckMember(m); err != nil {
			return err
		}
		name := strings.ToLower(m.Name) // some file systems ignore case
		switch {
		case names[name]:
			return fmt.Errorf("two members are called %q", m.Name)
		case ids[m.ID]:
			return fmt.Errorf("two members have the id %d", m.ID)
		}
		ids[m.ID], names[name] = true, true
	}
	return nil
}
