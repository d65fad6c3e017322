package devnet

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"

	"github.com/tallyport/quillway/internal/lab/audit"
	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/node/service"
)

const certificateFile, certificateKeyFile = "tls.crt", "tls.key"

func init() { audit.Transport.DialContext, audit.Transport.DialTLSContext = wan.Dial, web.DialTLS(nil) }

// clients returns a gateway's settings, and the scheme of its URL. It trusts a proxy on its own machine.
func (l *layout) clients() (config service.ClientsConfig, scheme string) {
	config = service.ClientsConfig{MaxConnections: l.MaxConnections, TrustedProxies: []string{cmp.Or(l.ProxyAddress, loopback)}}
	if !l.TLS {
		return config, "http://"
	}
	config.TLSCertificate, config.TLSKey = certificateFile, certificateKeyFile
	return config, "https://"
}

// writeCertificate gives all gateways one, and leaves a copy beside the genesis for their clients.
func (l *layout) writeCertificate() error {
	if !l.TLS {
		return nil
	}
	certificate, key, err := web.SelfSigned(append([]string{loopback, "localhost"}, l.Hosts[string(service.Gateway)]...)...)
	if err != nil {
		return err
	}
	l.made = append(l.made, filepath.Join(l.Dir, certificateFile))
	err = os.WriteFile(filepath.Join(l.Dir, certificateFile), certificate, 0o644)
	for _, node := range l.plan.Nodes {
		if dir := filepath.Join(l.Dir, node.Dir); node.Role == string(service.Gateway) {
			err = errors.Join(err, os.WriteFile(filepath.Join(dir, certificateFile), certificate, 0o644), os.WriteFile(filepath.Join(dir, certificateKeyFile), key, 0o600))
		}
	}
	return err
}

// TrustCertificate has the lab's clients in this process accept a devnet's gateways, if they serve TLS.
func TrustCertificate(dir string) {
	certificate, err := os.ReadFile(filepath.Join(dir, certificateFile))
	if err == nil {
		web.Trust(certificate)
	}
}
