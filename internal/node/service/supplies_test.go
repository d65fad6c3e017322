package service

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/sys/alarm"
)

func TestACertificateIsWarnedOfBeforeItExpiresAndAlarmsUntilItIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clients := ClientsConfig{TLSCertificate: filepath.Join(t.TempDir(), "chain"), TLSKey: filepath.Join(t.TempDir(), "key")}
		renew := func() {
			chain, key, err := web.SelfSigned("gateway")
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(clients.TLSCertificate, chain, 0o600))
			require.NoError(t, os.WriteFile(clients.TLSKey, key, 0o600))
		}
		renew()
		s := &service{config: new(Config), env: Env{FS: vfs.NewMem()}, log: slog.New(slog.DiscardHandler), metrics: prometheus.NewRegistry()}
		front, err := clients.open(s.log)
		require.NoError(t, err)
		s.watchCertificate(front.TLS)
		v, _ := s.certificateValidity()

		time.Sleep(time.Until(v.until) - certificateNotice)
		require.Empty(t, s.shortageList())
		time.Sleep(time.Hour)
		require.Contains(t, strings.Join(s.shortageList(), ""), "expires in 335h")
		require.Empty(t, s.refusedCertificate())

		time.Sleep(time.Until(v.until))
		alarms := alarm.NewBoard(nil, nil)
		go s.watchSupplies(t.Context(), alarms)
		time.Sleep(2 * supplyCheckInterval)
		require.True(t, alarms.Raised(alarm.CertificateInvalid))
		renew()
		time.Sleep(time.Minute)
		require.False(t, alarms.Raised(alarm.CertificateInvalid))
	})
}

// usedDisks gives each folder the free gigabytes of a disk of 100.
type usedDisks struct {
	vfs.FS
	free map[string]uint64
}

func (d usedDisks) GetDiskUsage(folder string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free[folder] << 30, TotalBytes: 100 << 30}, nil
}

func TestADiskThatSomethingElseFillsIsWarnedOf(t *testing.T) {
	s := &service{config: &Config{Data: "data", Votes: "votes"}, env: Env{FS: usedDisks{free: map[string]uint64{"data": 6, "votes": 4}}}}
	require.Equal(t, []string{"The disk of the folder votes has only 4.0 GiB free. Give it more room."}, s.shortageList())
}

func TestASignerIsWarnedWellBeforeItsReserve(t *testing.T) {
	s := &service{config: &Config{Role: Signer, Data: "data", Votes: "votes"}, env: Env{FS: usedDisks{free: map[string]uint64{"data": 6, "votes": 6}}}}
	require.Equal(t, []string{"The disk of the folder data has only 6.0 GiB free. Give it more room."}, s.shortageList())
}
