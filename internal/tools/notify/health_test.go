package notify

import (
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (m *Monitor) get(path string) (int, string) {
	w := httptest.NewRecorder()
	m.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w.Code, w.Body.String()
}

func TestANotifierIsReadyOnlyWhileBlocksAreReadAndItsOwnEndpointTakesWebhooks(t *testing.T) {
	f := newFirm(t)
	var ahead atomic.Int64
	f.Monitor = NewMonitor()
	f.Monitor.now = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	says := func(path string, status int, text string) {
		t.Helper()
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			code, body := f.Monitor.get(path)
			assert.Equal(c, status, code)
			assert.Regexp(c, text, body)
		}, time.Minute, 5*time.Millisecond)
	}
	says("/healthz", http.StatusOK, "ok")
	says("/readyz", http.StatusServiceUnavailable, "no block has been read")

	f.list("%s,cy,%s/partner", dev(3), f.URL)
	f.play(refusing("cy"))
	f.start()
	f.pay([]uint64{1, 3}, 5)
	says("/metrics", http.StatusOK, `(?s)accounts 3\n.*failing_seconds 0\n.*height 2\n.*ready 1\n.*"refused"} [1-9].*"taken"} 1\n.*waiting_webhooks 1\n`)

	f.play(refusing("ana"))
	ahead.Store(int64(-2 * tolerated))
	f.pay([]uint64{1}, 6)
	f.await(func() bool { return f.Monitor.failingSince.Load() != nil })
	ahead.Store(0)
	says("/readyz", http.StatusServiceUnavailable, "has taken no webhook for 2m.*1 wait")
	f.play(nil)
	says("/readyz", http.StatusOK, "ok")

	ahead.Store(int64(2 * tolerated))
	says("/readyz", http.StatusServiceUnavailable, "the last block that was read, 3, is .* old")
	says("/metrics", http.StatusOK, `(?s)ready 0\n.*waiting_webhooks 0\n`)
}

func TestTheNotifiersMetricsThatOperatorsAreGivenExist(t *testing.T) {
	_, served := NewMonitor().get("/metrics")
	for _, file := range []string{"deploy/alerts.yml", "deploy/dashboard.json", "docs/services.md"} {
		names := regexp.MustCompile(`quillway_notify_\w+`).FindAllString(string(must(os.ReadFile("../../../"+file))), -1)
		require.NotEmpty(t, names, file)
		for _, name := range names {
			require.True(t, strings.Contains(served, "# TYPE "+name+" "), "%s names %s", file, name)
		}
	}
}

func TestANotifierIsReadyOnceNothingWaitsForItsFailingEndpoint(t *testing.T) {
	for name, mend := range map[string]func(*firm){
		"a mended url": func(f *firm) { f.list("%s,ana,%s/mended", dev(1), f.URL) },
		"a removal":    func(f *firm) { f.unlist(dev(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFirm(t)
			f.Monitor = NewMonitor()
			f.play(func(w http.ResponseWriter, r *http.Request, p payload) bool {
				return r.URL.Path == "/" && refusing("ana")(w, r, p)
			})
			f.start()
			f.pay([]uint64{1}, 5)
			f.await(func() bool { return f.Monitor.failingSince.Load() != nil })
			mend(f)
			f.await(func() bool { return f.Monitor.failingSince.Load() == nil })
		})
	}
}
