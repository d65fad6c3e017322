// Package origin says which addresses count as one party, to a gateway's clients and between nodes alike.
package origin

import "net/netip"

// Of returns an IPv4 address alone, or the /56 of an IPv6 address, since providers give that much to one household.
func Of(address netip.Addr) netip.Prefix {
	address = address.Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 56)) // it fails only for a length that is out of range
	return prefix
}
