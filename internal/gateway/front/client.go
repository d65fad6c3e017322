package front

import (
	"cmp"
	"crypto/sha256"
	"hash/maphash"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/tallyport/quillway/internal/gateway/front/fair"
	"github.com/tallyport/quillway/internal/sys/origin"
)

// A Partner is a client that is known by a key, wherever it calls from. It sends the key as
// "Authorization: Bearer KEY".
type Partner struct {
	KeyHash [sha256.Size]byte
	Weight  uint32 // its share, where an address has 1
}

// A Carrier is a network whose addresses each stand for many wallets, which have no key to send.
type Carrier struct {
	Addresses netip.Prefix
	Weight    uint32 // the share of each of those addresses
}

// proxyWeight is the share of a trusted proxy for its own connections, which carry many clients.
const proxyWeight = 1000

// identifier tells clients apart.
type identifier struct {
	seed     maphash.Seed // secret, so that nobody can choose an address that shares another's id
	proxies  []netip.Prefix
	carriers []Carrier
	header   string
	partners map[[sha256.Size]byte]fair.Client
}

func newIdentifier(config Config) *identifier {
	i := &identifier{
		seed: maphash.MakeSeed(), proxies: config.TrustedProxies, carriers: config.Carriers, partners: map[[sha256.Size]byte]fair.Client{},
		header: strings.ToLower(cmp.Or(config.ForwardedHeader, "X-Forwarded-For")),
	}
	for _, p := range config.Partners {
		i.partners[p.KeyHash] = fair.Client{ID: maphash.Bytes(i.seed, p.KeyHash[:]), Weight: max(p.Weight, 1)}
	}
	return i
}

func addressOf(remote net.Addr) netip.Addr {
	tcp, _ := remote.(*net.TCPAddr)
	return tcp.AddrPort().Addr().Unmap().WithZone("")
}

func (i *identifier) isProxy(address netip.Addr) bool {
	return slices.ContainsFunc(i.proxies, func(p netip.Prefix) bool { return p.Contains(address) })
}

func (i *identifier) ofAddress(address netip.Addr) fair.Client {
	client := fair.Client{ID: maphash.Comparable(i.seed, origin.Of(address).Addr().As16()), Weight: 1}
	for _, carrier := range i.carriers {
		if carrier.Addresses.Contains(address) {
			client.Weight = max(client.Weight, carrier.Weight)
		}
	}
	return client
}

func (i *identifier) ofPartner(r *Request) (fair.Client, bool) {
	key, ok := strings.CutPrefix(r.Get("authorization"), "Bearer ")
	if !ok || len(i.partners) == 0 {
		return fair.Client{}, false
	}
	client, ok := i.partners[sha256.Sum256([]byte(key))]
	return client, ok
}

// forwarded returns the last address that a trusted proxy added to a request. The client may have
// written all that comes before it.
func (i *identifier) forwarded(r *Request) (address netip.Addr, ok bool) {
	for _, field := range slices.Backward(r.Header) {
		if field.Name != i.header {
			continue
		}
		for rest := field.Value; rest != ""; {
			var last string
			rest, last = cutLast(rest, ',')
			hop := parseHop(last)
			if !hop.IsValid() {
				return address, ok
			}
			address, ok = hop, true
			if !i.isProxy(address) {
				return address, ok
			}
		}
	}
	return address, ok
}

// cutLast cuts text at its last separator that is not between quotes. A proxy quotes what it copies from the client,
// such as its Host. Reading from the end means that a quote which the client left open hides nothing.
func cutLast(text string, separator byte) (before, last string) {
	quoted := false
	for i := len(text) - 1; i >= 0; i-- {
		switch {
		case text[i] == separator && !quoted:
			return text[:i], text[i+1:]
		case text[i] == '"' && (!quoted || i == 0 || text[i-1] != '\\'):
			quoted = !quoted
		}
	}
	return "", text
}

// parseHop reads one element of X-Forwarded-For, or of RFC 7239's Forwarded.
func parseHop(text string) netip.Addr {
	for rest := text; rest != ""; {
		var pair string
		rest, pair = cutLast(rest, ';')
		name, value, _ := strings.Cut(pair, "=")
		if strings.EqualFold(strings.TrimSpace(name), "for") {
			text = value
		}
	}
	text = strings.Trim(text, " \t\"")
	address, err := netip.ParseAddr(strings.Trim(text, "[]"))
	if err != nil {
		withPort, _ := netip.ParseAddrPort(text) // not valid, if this fails too
		address = withPort.Addr()
	}
	return address.Unmap().WithZone("")
}
