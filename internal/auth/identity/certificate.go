package identity

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
)

// Lifetime is how long a member's certificate lasts unless another time is asked for.
const Lifetime = 5 * 365 * 24 * time.Hour

// peerHost is in every member's certificate. Peers check it and then the
// member's id, so a NAT or a changed address needs no new certificate.
const peerHost = "member.depot.invalid"

var (
	// A depot that lost power may wake up in 1970, and must still reach its peers.
	validFrom = time.Unix(0, 0)
	// RFC 5280's spelling of "does not expire".
	never = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

	hostName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]*(\.[A-Za-z0-9_-]+)*$`)
)

// signAuthority returns a new authority's own certificate. Its common name is the
// cluster's, which every later authority keeps, so a serial number tells them apart.
func signAuthority(cluster string, key crypto.Signer) (*x509.Certificate, error) {
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: cluster, SerialNumber: rand.Text()[:8]},
		NotBefore:             validFrom,
		NotAfter:              never,
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLen:            1, // for its successor
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}

// signMember returns the member's certificate in PEM. Clients may reach its
// API by any of the hosts.
func (a *Authority) signMember(m roster.Member, key crypto.PublicKey, lifetime time.Duration, hosts []string) ([]byte, error) {
	subject := pkix.Name{CommonName: m.Name, SerialNumber: strconv.FormatUint(uint64(m.ID), 10)}
	return a.sign(subject, key, lifetime, hosts, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
}

func (a *Authority) sign(subject pkix.Name, key crypto.PublicKey, lifetime time.Duration, hosts []string, uses ...x509.ExtKeyUsage) ([]byte, error) {
	template := &x509.Certificate{
		Subject:               subject,
		NotBefore:             validFrom,
		NotAfter:              time.Now().Add(lifetime),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           uses,
		BasicConstraintsValid: true,
	}
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if hostName.MatchString(host) {
			template.DNSNames = append(template.DNSNames, host)
		} else {
			return nil, fmt.Errorf("%q is neither a host name nor an IP address", host)
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.cert, key, a.key)
	if err != nil {
		return nil, err
	}
	return append(encodePEM(certificateBlock, der), a.endorsement...), nil
}

// defaultHosts returns the names that a member is known by without being told.
func defaultHosts(m roster.Member) []string {
	declared, _, _ := net.SplitHostPort(m.Address)
	hosts := []string{peerHost, "localhost", "127.0.0.1", "::1", m.Name, declared}
	return slices.DeleteFunc(hosts, func(h string) bool { return net.ParseIP(h) == nil && !hostName.MatchString(h) })
}

func hostsOf(cert *x509.Certificate) []string {
	hosts := slices.Clone(cert.DNSNames)
	for _, ip := range cert.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}

func memberID(cert *x509.Certificate) (causal.MemberID, error) {
	id, err := strconv.ParseUint(cert.Subject.SerialNumber, 10, 32)
	if err != nil || id == 0 || id > uint64(causal.MaxMemberID) {
		return 0, fmt.Errorf("the certificate of %q names no member", cert.Subject.CommonName)
	}
	return causal.MemberID(id), nil
}

// issuedTo returns the listed member that a certificate names, if the
// authority in roots signed it. It does not look at the expiry.
func issuedTo(chain tls.Certificate, roots *x509.CertPool, members []roster.Member) (roster.Member, error) {
	cert, between := chain.Leaf, x509.NewCertPool()
	for _, der := range chain.Certificate[1:] {
		between.AppendCertsFromPEM(encodePEM(certificateBlock, der))
	}
	if _, err := cert.Verify(x509.VerifyOptions{Roots: roots, Intermediates: between, CurrentTime: cert.NotBefore}); err != nil {
		return roster.Member{}, fmt.Errorf("not a certificate of this cluster: %w", err)
	}
	id, err := memberID(cert)
	if err != nil {
		return roster.Member{}, err
	}
	i := slices.IndexFunc(members, func(m roster.Member) bool { return m.ID == id })
	if i < 0 {
		return roster.Member{}, fmt.Errorf("member %d is not in %s", id, clusterFile)
	}
	return members[i], nil
}
