package succession

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strings"

	"github.com/tallyport/quillway/ledger"
)

// CheckDialable refuses what cannot be a member's address.
func CheckDialable(address string) error {
	host, port, err := net.SplitHostPort(address)
	if number, unknown := net.LookupPort("tcp", port); err != nil || unknown != nil || number == 0 || !isHost(host) {
		return fmt.Errorf("the address must be a host:port that other machines can dial, not %q", address)
	}
	return nil
}

var hostName = regexp.MustCompile(`^\w[\w-]{0,62}(\.\w[\w-]{0,62})*\.?$`)

// isHost takes one machine's IP address, or a name. Digits and dots alone are a mistyped address.
func isHost(host string) bool {
	if ip, err := netip.ParseAddr(host); err == nil {
		return !ip.WithZone("").Unmap().IsUnspecified() && !ip.IsMulticast()
	}
	return hostName.MatchString(host) && strings.Trim(host, "0123456789.") != ""
}

// move gives a member a new address. A name that a signer has means that signer, whoever else has it.
func move(signers []ledger.Signer, settings *ledger.Settings, who, address string) error {
	if err := CheckDialable(address); err != nil {
		return fmt.Errorf("%.80q: %w", who, err)
	}
	var found []*string
	for i, s := range signers {
		if s.Name == who || s.Key.String() == who {
			found = append(found, &signers[i].Address)
		}
	}
	isSigner := len(found) > 0
	for _, members := range []ledger.Members{settings.Standing, settings.Gateways} {
		for i, m := range members {
			if !isSigner && (m.Name == who || m.Key.String() == who) {
				found = append(found, &members[i].Address)
			}
		}
	}
	switch len(found) {
	case 0:
		return fmt.Errorf("no signer has the name or key %.80q, nor has any standing producer or listed gateway", who)
	case 1:
		*found[0] = address
		return nil
	}
	return fmt.Errorf("several members have the name %.80q; give a key", who)
}
