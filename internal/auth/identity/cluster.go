package identity

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	clusterFormat = 1
	secretBytes   = 32
)

// A cluster is what all members have in common: the contents of cluster.json.
type cluster struct {
	Secret    []byte              `json:"secret"`
	TokenKeys []ed25519.PublicKey `json:"token_keys"` // two during a rotation
	Members   []roster.Member     `json:"members"`
	// Banned are the members that have been removed by force, so that an empty or old disk knows of that before its first link.
	Banned []roster.Member `json:"banned,omitempty"`
}

func (c cluster) encode() ([]byte, error) {
	text, err := disk.Encode(clusterFormat, c)
	return append(text, '\n'), err
}

// listing returns the file for a member that knows of some others.
func (c cluster) listing(m roster.Member, known []roster.Member) ([]byte, error) {
	c.Members = slices.Clone(known)
	if !slices.Contains(known, m) {
		c.Members = append(c.Members, m)
	}
	if err := checkMembers(c.Members); err != nil {
		return nil, err
	}
	return c.encode()
}

func readCluster(dir string) (cluster, error) {
	path := filepath.Join(dir, clusterFile)
	var c cluster
	switch err := disk.LoadUpTo(vfs.Default, path, clusterFormat, &c); {
	case err != nil:
		return cluster{}, err
	case len(c.Secret) != secretBytes || len(c.TokenKeys) == 0 || slices.ContainsFunc(c.TokenKeys, wrongSize):
		return cluster{}, fmt.Errorf("%s: the cluster's keys are damaged", path)
	}
	banned, err := readBans(dir)
	c.Banned = withBans(c.Banned, banned...)
	return c, err
}

func wrongSize(key ed25519.PublicKey) bool { return len(key) != ed25519.PublicKeySize }

var memberName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// maxAddressBytes fits the longest DNS name and a port.
const maxAddressBytes = 260

// CheckMember says why m could not be given an identity, if it could not.
func CheckMember(m roster.Member) error {
	switch {
	case !memberName.MatchString(m.Name):
		return fmt.Errorf("bad member name %q: use up to 63 letters, digits, dots, dashes and underscores, starting with a letter or digit", m.Name)
	case strings.EqualFold(m.Name, AdminDir):
		return fmt.Errorf("no member may be called %q: that folder holds the authority", m.Name)
	case m.ID == 0 || m.ID > causal.MaxMemberID:
		return fmt.Errorf("the id of member %s must be from 1 to %d", m.Name, causal.MaxMemberID)
	}
	return CheckAddress(m.Address)
}

// CheckAddress says why peers could not call a member at address, if they could not.
func CheckAddress(address string) error {
	host, portText, _ := net.SplitHostPort(address)
	port, err := strconv.ParseUint(portText, 10, 16)
	ip := net.ParseIP(host)
	switch {
	case host == "" || err != nil || port == 0 || len(address) > maxAddressBytes:
		return fmt.Errorf("an address must be host:port, not %q", address)
	case ip == nil && (!hostName.MatchString(host) || strings.Trim(host, "0123456789.") == ""):
		return fmt.Errorf("%q is neither a host name nor an IP address", host)
	case ip.IsUnspecified() || ip.IsMulticast() || ip.Equal(net.IPv4bcast):
		return fmt.Errorf("no peer can call %s: declare an address of the member's own machine", address)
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
