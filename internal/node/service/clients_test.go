package service

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/web"
)

func TestARenewedCertificateIsTakenUpAndAHalfWrittenOneIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := ClientsConfig{TLSCertificate: filepath.Join(t.TempDir(), "chain"), TLSKey: filepath.Join(t.TempDir(), "key")}
		renew := func(host string) (finish func()) {
			chain, key, err := web.SelfSigned(host)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(c.TLSCertificate, chain, 0o600))
			return func() { require.NoError(t, os.WriteFile(c.TLSKey, key, 0o600)) }
		}
		_, err := c.open(nil)
		require.ErrorContains(t, err, "clients.tls_certificate")
		renew("old")()
		config, err := c.open(slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		served := func() string {
			time.Sleep(certificateLife)
			certificate, err := config.TLS.GetCertificate(nil)
			require.NoError(t, err)
			return certificate.Leaf.DNSNames[0]
		}
		finish := renew("new")
		require.Equal(t, "old", served())
		finish()
		certificate, err := config.TLS.GetCertificate(nil)
		require.NoError(t, err)
		require.Equal(t, "old", certificate.Leaf.DNSNames[0], "a handshake reads no file")
		require.Equal(t, "new", served())
	})
}

func TestSettingsThatWouldTrustAnybodyAreRefused(t *testing.T) {
	good := Partner{Name: "bank", KeySHA256: strings.Repeat("ab", 32), Share: 100}
	config, err := (&ClientsConfig{TrustedProxies: []string{"10.0.0.5", "fd00::/64"}, Partners: []Partner{good}}).parse()
	require.NoError(t, err)
	require.Equal(t, []any{"10.0.0.5/32", uint32(100)}, []any{config.TrustedProxies[0].String(), config.Partners[0].Weight})
	for _, bad := range []ClientsConfig{
		{TrustedProxies: []string{"0.0.0.0/0"}}, {TrustedProxies: []string{"proxy"}}, {TLSKey: "key"}, {Partners: []Partner{{Name: "bank", Share: 1}}},
		{Partners: []Partner{{KeySHA256: good.KeySHA256}}}, {Partners: []Partner{{KeySHA256: good.KeySHA256, Share: 10_001}}},
		{MaxConnections: -1}, {MaxHeldMiB: 31},
	} {
		_, err := bad.parse()
		require.Error(t, err)
	}
}

func TestACarrierNeedsItsAddressesAndAShare(t *testing.T) {
	config, err := (&ClientsConfig{Carriers: []Carrier{{Addresses: []string{"203.0.113.0/24", "198.51.100.7"}, Share: 20}}}).parse()
	require.NoError(t, err)
	require.Equal(t, "[{203.0.113.0/24 20} {198.51.100.7/32 20}]", fmt.Sprint(config.Carriers))
	for _, bad := range []Carrier{{Share: 20}, {Addresses: []string{"198.51.100.7"}}, {Addresses: []string{"0.0.0.0/0"}, Share: 20}, {Addresses: []string{"mobile"}, Share: 20}} {
		_, err := (&ClientsConfig{Carriers: []Carrier{bad}}).parse()
		require.ErrorContains(t, err, "clients.carriers")
	}
}
