package service

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/sys/wait"
)

// ClientsConfig is how a gateway faces the internet.
type ClientsConfig struct {
	// TLSCertificate turns on TLS, which keeps others from reading or changing requests; its cost was not measured alone.
	// It is off because only the operator has a certificate. Turn it on for any gateway on the internet.
	// journal/sharing-a-gateway.md has the runs over TLS.
	TLSCertificate string `toml:"tls_certificate,omitempty" comment:"With tls_key: serve TLS, and HTTP/2 over it, with this PEM chain. Renewed files are taken up within a minute."`
	TLSKey         string `toml:"tls_key,omitempty"`
	MaxConnections int    `toml:"max_connections,omitempty" comment:"65536 by default, 20000 with trusted_proxies, or what the limit on open files allows. Each may take 32 KiB."`
	MaxHeldMiB     int    `toml:"max_held_mib,omitempty" comment:"The memory for all requests, waits and streams: 256 by default, which is about 150,000 waits, and more for a promised rate above 49,000."`
	// TrustedProxies gives each client behind a proxy its own share, where all would otherwise have one between them; that
	// gain was not measured. It is off because a listed address may name any client. Turn it on for proxies of your own.
	// See journal/sharing-a-gateway.md.
	TrustedProxies  []string `toml:"trusted_proxies,omitempty" comment:"Addresses or prefixes of your own proxies, which name each client in a PROXY header or else in forwarded_header."`
	ForwardedHeader string   `toml:"forwarded_header,omitempty" comment:"X-Forwarded-For by default. The proxy must add to it on every request."`
	// Partners get a larger share of a full gateway, which attackers with many addresses cannot take; that gain was not
	// measured. It is off because each key is the operator's to give. Turn it on for every business that depends on the
	// gateway. See journal/sharing-a-gateway.md.
	Partners []Partner `toml:"partners,omitempty" comment:"Clients that send Authorization: Bearer KEY, and get a larger share of a gateway that is full."`
	// Carriers does the same for an address that many wallets share: in simulated time, twice the share took their wait in an
	// attack from 7 s to under 250 ms. It is off because only the operator can tell a carrier from an attacker who copies it.
	// Turn it on for the mobile networks of your users. See journal/bugs/bug-gateway-busy.md.
	Carriers []Carrier `toml:"carriers,omitempty" comment:"Networks that put many wallets behind each address."`
}

// A Carrier is a network of shared addresses.
type Carrier struct {
	Addresses []string `toml:"addresses" comment:"Its public addresses or prefixes."`
	Share     uint32   `toml:"share" comment:"How many ordinary addresses each of them counts as, up to 10000."`
}

// A Partner is a client with a key.
type Partner struct {
	Name      string `toml:"name"`
	KeySHA256 string `toml:"key_sha256" comment:"What sha256sum gives for the key."`
	Share     uint32 `toml:"share" comment:"How many addresses it counts as, up to 10000."`
}

// parse says all that is wrong with the settings. It reads no file.
func (c *ClientsConfig) parse() (front.Config, error) {
	const maxShare, leastHeldMiB = 10_000, 32
	config := front.Config{MaxConnections: c.MaxConnections, MaxHeldBytes: c.MaxHeldMiB << 20, ForwardedHeader: c.ForwardedHeader}
	var problems []error
	if (c.TLSCertificate == "") != (c.TLSKey == "") {
		problems = append(problems, errors.New("set both clients.tls_certificate and clients.tls_key, or neither"))
	}
	if c.MaxConnections < 0 || c.MaxHeldMiB != 0 && c.MaxHeldMiB < leastHeldMiB {
		problems = append(problems, fmt.Errorf("set clients.max_connections above 0 and clients.max_held_mib to at least %d, or leave them out", leastHeldMiB))
	}
	for _, text := range c.TrustedProxies {
		prefix, ok := parseAddresses(text)
		if !ok {
			problems = append(problems, fmt.Errorf("list your own proxies in clients.trusted_proxies, such as 10.0.0.5 or 10.0.0.0/24, not %q", text))
		}
		config.TrustedProxies = append(config.TrustedProxies, prefix)
	}
	for _, p := range c.Partners {
		hash, err := hex.DecodeString(p.KeySHA256)
		if err != nil || len(hash) != sha256.Size || p.Share < 1 || p.Share > maxShare {
			problems = append(problems, fmt.Errorf("give the partner %q a key_sha256 of 64 hex digits, and a share from 1 to %d", p.Name, maxShare))
			continue
		}
		config.Partners = append(config.Partners, front.Partner{KeyHash: [sha256.Size]byte(hash), Weight: p.Share})
	}
	for i, carrier := range c.Carriers {
		if len(carrier.Addresses) == 0 || carrier.Share < 1 || carrier.Share > maxShare {
			problems = append(problems, fmt.Errorf("give carrier %d in clients.carriers its addresses, and a share from 1 to %d", i+1, maxShare))
		}
		for _, text := range carrier.Addresses {
			prefix, ok := parseAddresses(text)
			if !ok {
				problems = append(problems, fmt.Errorf("list a carrier's addresses in clients.carriers, such as 203.0.113.0/24, not %q", text))
			}
			config.Carriers = append(config.Carriers, front.Carrier{Addresses: prefix, Weight: carrier.Share})
		}
	}
	return config, errors.Join(problems...)
}

// parseAddresses takes one address, or a prefix that is not the whole internet.
func parseAddresses(text string) (prefix netip.Prefix, ok bool) {
	prefix, err := netip.ParsePrefix(text)
	if address, notOne := netip.ParseAddr(text); notOne == nil {
		prefix, err = address.Prefix(address.BitLen())
	}
	return prefix, err == nil && prefix.Bits() > 0
}

func (c *ClientsConfig) open(log *slog.Logger) (front.Config, error) {
	config, err := c.parse()
	if err != nil || c.TLSCertificate == "" {
		return config, err
	}
	files := &certificateFiles{chain: c.TLSCertificate, key: c.TLSKey, log: log}
	config.TLS = &tls.Config{GetCertificate: files.get}
	return config, files.read()
}

// certificateFiles reads a certificate again now and then, so that a renewal needs no restart.
type certificateFiles struct {
	chain, key string
	log        *slog.Logger

	last    atomic.Pointer[tls.Certificate]
	reading sync.Mutex // guards readAt
	readAt  time.Time
}

const certificateLife = 30 * time.Second

// get waits only a moment for the files, whose mount may hang. Other handshakes do not wait at all.
func (f *certificateFiles) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	if f.reading.TryLock() {
		if time.Since(f.readAt) < certificateLife {
			f.reading.Unlock()
		} else {
			wait.AtMost(100*time.Millisecond, f.readAgain)
		}
	}
	return f.last.Load(), nil
}

// readAgain keeps the last good certificate, since a renewal replaces its two files one after the other.
func (f *certificateFiles) readAgain() {
	defer f.reading.Unlock()
	if err := f.read(); err != nil {
		f.log.Warn("cannot read the TLS certificate again, so the last one stays in use", "error", err)
	}
}

func (f *certificateFiles) read() error {
	f.readAt = time.Now()
	certificate, err := tls.LoadX509KeyPair(f.chain, f.key)
	if err != nil {
		return fmt.Errorf("%w; set clients.tls_certificate and clients.tls_key to a PEM chain and its key", err)
	}
	f.last.Store(&certificate)
	return nil
}
