package dial

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A world has one name, whose addresses are words that say how each behaves.
type world struct {
	*Dialer
	t      *testing.T
	answer atomic.Pointer[dnsAnswer]
}

type dnsAnswer struct {
	after time.Duration
	ips   []string // none for a failure
}

type server struct {
	net.Conn
	ip string
}

func (s server) Read(p []byte) (int, error) { return copy(p, strings.TrimPrefix(s.ip, "frozen")), nil }
func (server) Close() error                 { return nil }

func inWorld(t *testing.T, play func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t}
		w.Dialer = &Dialer{connect: connectTo, names: newNames(func(context.Context, string) ([]string, error) {
			a := w.answer.Load()
			time.Sleep(a.after)
			if a.ips != nil {
				return a.ips, nil
			}
			return nil, errors.New("DNS is down")
		})}
		play(w)
		time.Sleep(time.Minute) // for the last look-up
	})
}

func connectTo(ctx context.Context, _, address string) (net.Conn, error) {
	switch ip, _, _ := net.SplitHostPort(address); ip {
	case "dead":
		<-ctx.Done()
		return nil, ctx.Err()
	case "refusing":
		return nil, syscall.ECONNREFUSED
	default:
		return server{ip: ip}, nil
	}
}

func (w *world) dns(after time.Duration, ips ...string) { w.answer.Store(&dnsAnswer{after, ips}) }

// hears requires that a dial takes so long, and that the server then says its address.
func (w *world) hears(ip string, after time.Duration) {
	w.t.Helper()
	began, said := time.Now(), make([]byte, 16)
	conn, err := w.DialContext(w.t.Context(), "tcp", "name:1")
	require.NoError(w.t, err)
	n, _ := conn.Read(said)
	require.NoError(w.t, conn.Close())
	require.Equal(w.t, ip, string(said[:n]))
	require.Equal(w.t, after, time.Since(began))
}

func TestADeadAddressCostsAMomentAndOnlyOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		w.dns(0, "refusing", "dead", "well")
		w.hears("well", stagger)
		w.hears("well", 0)
	})
}

func TestAnAddressThatAcceptsAndSaysNothingGoesLast(t *testing.T) {
	inWorld(t, func(w *world) {
		w.dns(0, "frozen", "well")
		w.hears("", 0)
		w.hears("well", 0)
		w.hears("well", 0)
	})
}

func TestEveryDialEndsAndSaysWhy(t *testing.T) {
	for why, answer := range map[string]dnsAnswer{
		"deadline exceeded": {0, []string{"dead"}}, "refused": {0, []string{"refusing"}}, "DNS is down": {}, "no answer from DNS": {after: 2 * limit},
	} {
		inWorld(t, func(w *world) {
			w.answer.Store(&answer)
			began := time.Now()
			_, err := w.DialContext(w.t.Context(), "tcp", "name:1")
			require.ErrorContains(w.t, err, why)
			require.LessOrEqual(w.t, time.Since(began), limit)
		})
	}
}

func TestWhileDNSIsDownTheLastAddressesServeAndAMoveIsStillFollowed(t *testing.T) {
	inWorld(t, func(w *world) {
		w.dns(0, "first")
		w.hears("first", 0)
		w.dns(0)
		w.hears("first", 0)
		w.dns(0, "second")
		w.hears("second", 0)
		w.dns(5*time.Second, "third")
		w.hears("second", stagger)
		time.Sleep(5 * time.Second)
		w.hears("third", stagger)
	})
}

func TestAProgramThatStartsWhileDNSIsDownUsesTheAddressesOfItsLastRun(t *testing.T) {
	var saved map[string][]string
	inWorld(t, func(w *world) {
		w.dns(0, "dead", "well")
		w.hears("well", stagger)
		saved = w.names.all()
	})
	inWorld(t, func(w *world) {
		w.names.recall(saved)
		w.dns(0)
		w.hears("well", 0)
		w.dns(0, "moved")
		w.hears("moved", 0)
	})
}
