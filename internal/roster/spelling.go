package roster

import (
	"net/netip"
	"strings"
)

// canonicalAddress spells alike the addresses that differ only in case, in leading zeros, or in the form of an IP address.
func canonicalAddress(address string) string {
	colon := strings.LastIndexByte(address, ':')
	host, port := strings.ToLower(address[:max(colon, 0)]), strings.TrimLeft(address[colon+1:], "0")
	if ip, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil {
		host = ip.Unmap().String()
	}
	return host + ":" + port
}
