package service

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/sys/wait"
)

// This file warns of what a node is about to run out of. Package node warns of a disk that the node's own blocks are filling.

const (
	supplyCheckInterval   = 5 * time.Second
	supplyWarningInterval = time.Hour
	// A certificate is warned of for its last two weeks, or the last quarter of a short life. ACME clients renew with a third left.
	certificateNotice = 14 * 24 * time.Hour
	// A disk is warned of with under a twentieth free, unless that is still over ampleDiskBytes.
	ampleDiskBytes = 8 << 30
)

// watchSupplies logs each shortage once an hour, and keeps the alarm for a certificate that wallets refuse.
func (s *service) watchSupplies(ctx context.Context, alarms *alarm.Board) {
	warned := map[string]time.Time{}
	for wait.For(ctx, supplyCheckInterval) {
		if s.refusedCertificate() == "" {
			alarms.Clear(alarm.CertificateInvalid)
		} else {
			alarms.Raise(alarm.CertificateInvalid, "this gateway's TLS certificate "+s.refusedCertificate()+", so no wallet can connect. "+
				"Check this clock, and renew the files of clients.tls_certificate and clients.tls_key; that needs no restart")
		}
		for what, warning := range s.shortages() {
			if time.Since(warned[what]) >= supplyWarningInterval {
				s.log.Warn(warning)
				warned[what] = time.Now()
			}
		}
	}
}

// shortages has a warning for each thing that is running out.
func (s *service) shortages() map[string]string {
	short := map[string]string{}
	if v, ok := s.certificateValidity(); ok && v.endsSoon() {
		short["certificate"] = fmt.Sprintf("The TLS certificate expires in %s, at %s. Renew the files of clients.tls_certificate and clients.tls_key.",
			time.Until(v.until).Round(time.Second), v.until.UTC().Format(time.RFC3339))
	}
	for setting, folder := range map[string]string{"data": s.config.Data, "votes": s.config.Votes} {
		usage, err := s.env.FS.GetDiskUsage(folder)
		least := min(usage.TotalBytes/20, ampleDiskBytes)
		if setting == "data" && s.config.Role == Signer && !s.config.keepsBodies() {
			least += chain.SignersReserve(usage.TotalBytes) // it stops voting there
		}
		if folder != "" && err == nil && usage.AvailBytes < least {
			short[setting] = fmt.Sprintf("The disk of the folder %s has only %s free. Give it more room.", setting, humanize.IBytes(usage.AvailBytes))
		}
	}
	if open, limit := openFiles(); open > limit-limit/10 {
		short["files"] = fmt.Sprintf("This process has %d files and sockets open, and may have %d. Raise its limit (LimitNOFILE, under systemd).", open, limit)
	}
	if s.lacksBalances() {
		short["balances"] = "This gateway has no sound balances.bin, which it needs to prove opening balances and to replay its bucket. Copy that file from another node."
	}
	return short
}

// lacksBalances reads the file's last piece, which shows one that is cut short or another network's.
func (s *service) lacksBalances() bool {
	if s.config.Role != Gateway || s.config.Balances == "" || s.genesis.Opening.Dev != nil {
		return false
	}
	file, err := s.env.FS.Open(s.config.Balances)
	if err != nil {
		return true
	}
	defer file.Close()
	_, _, err = accounts.ReadPiece(file, accounts.Pieces(s.genesis.Opening.Accounts)-1, s.genesis.Opening.Root)
	return err != nil
}

func (s *service) shortageList() []string { return slices.Sorted(maps.Values(s.shortages())) }

// openFiles returns zeros on a system that does not say.
func openFiles() (open, limit uint64) {
	self, err := procfs.Self()
	if err != nil {
		return 0, 0
	}
	count, countErr := self.FileDescriptorsLen()
	limits, err := self.Limits()
	if countErr != nil || err != nil {
		return 0, 0
	}
	return uint64(count), limits.OpenFiles
}

// A validity is the time in which wallets accept a chain of certificates.
type validity struct{ from, until time.Time }

// validityOf goes by the leaf and its issuer. A later certificate may be a cross-signature, without which wallets find another path.
func validityOf(chain *tls.Certificate) validity {
	v := validity{chain.Leaf.NotBefore, chain.Leaf.NotAfter}
	if len(chain.Certificate) > 1 {
		if issuer, err := x509.ParseCertificate(chain.Certificate[1]); err == nil && issuer.NotAfter.Before(v.until) {
			v = validity{issuer.NotBefore, issuer.NotAfter}
		}
	}
	return v
}

func (v validity) endsSoon() bool {
	left := time.Until(v.until)
	return left > 0 && left < min(certificateNotice, v.until.Sub(v.from)/4)
}

// certificateValidity reports false unless the role serves TLS.
func (s *service) certificateValidity() (validity, bool) {
	config := s.tls.Load()
	if config == nil {
		return validity{}, false
	}
	chain, _ := config.GetCertificate(nil) // only the first can fail, and the gateway has then not started
	return validityOf(chain), true
}

// refusedCertificate says why wallets refuse the gateway's certificate, or is empty.
func (s *service) refusedCertificate() string {
	switch v, ok := s.certificateValidity(); {
	case ok && time.Now().After(v.until):
		return "expired at " + v.until.UTC().Format(time.RFC3339)
	case ok && time.Now().Before(v.from):
		return "is not valid before " + v.from.UTC().Format(time.RFC3339)
	}
	return ""
}

// watchCertificate takes nil from a gateway that serves no TLS.
func (s *service) watchCertificate(config *tls.Config) {
	s.tls.Store(config)
	gauge := func(name, help string, value func(validity) time.Duration) {
		s.metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if v, ok := s.certificateValidity(); ok {
				return value(v).Seconds()
			}
			return math.Inf(1)
		}))
	}
	gauge("quillway_tls_certificate_left_seconds", "Time until the TLS certificate expires; infinite with no TLS.", func(v validity) time.Duration { return time.Until(v.until) })
	gauge("quillway_tls_certificate_life_seconds", "The whole time for which the TLS certificate is valid.", func(v validity) time.Duration { return v.until.Sub(v.from) })
}
