package web

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/lab/wan"
)

// SelfSigned makes a certificate for some hosts, and its key, both in PEM.
func SelfSigned(hosts ...string) (certificate, key []byte, err error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Quillway devnet " + rand.Text()}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(2, 0, 0),
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate, err = x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	if err != nil {
		return nil, nil, err
	}
	key, err = x509.MarshalPKCS8PrivateKey(private)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), err
}

var trusted struct {
	sync.Mutex
	roots *x509.CertPool // nil for the system's alone; replaced, and never changed
}

// Trust has DialTLS accept a devnet's certificate, beside the system's roots.
func Trust(certificate []byte) {
	trusted.Lock()
	defer trusted.Unlock()
	roots, err := x509.SystemCertPool()
	if trusted.roots != nil {
		roots = trusted.roots.Clone()
	} else if err != nil {
		roots = x509.NewCertPool()
	}
	roots.AppendCertsFromPEM(certificate)
	trusted.roots = roots
}

// DialTLS returns a transport's DialTLSContext, which offers these protocols. The dialer may be nil.
func DialTLS(dialer *net.Dialer, protocols ...string) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		trusted.Lock()
		config := &tls.Config{RootCAs: trusted.roots, NextProtos: protocols}
		trusted.Unlock()
		if wan.Simulated() != nil {
			return nil, errors.New("gateways in simulated time are reached without TLS")
		}
		return (&tls.Dialer{NetDialer: dialer, Config: config}).DialContext(ctx, network, address)
	}
}

// Client is http.DefaultClient, but for what it trusts.
var Client = sync.OnceValue(func() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DialContext, transport.DialTLSContext = wan.Dial, DialTLS(nil, "h2", "http/1.1")
	return &http.Client{Transport: transport}
})
