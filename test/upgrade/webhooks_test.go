package upgrade_test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/child"
)

// An endpoint credits deposits as the guide says: once for each entry's id.
type endpoint struct {
	*network
	url      string
	refusing atomic.Bool

	mu       sync.Mutex
	credited []string
	cameIn   map[string]string // for each deposit that was offered, the id of its webhook
}

func (n *network) newEndpoint() *endpoint {
	e := &endpoint{network: n, cameIn: map[string]string{}}
	server := httptest.NewServer(e)
	n.Cleanup(server.Close)
	e.url = server.URL
	return e
}

func (e *endpoint) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var hook struct {
		Type string
		Data struct {
			Ref     string
			Entries []struct{ ID string }
		}
	}
	if json.NewDecoder(request.Body).Decode(&hook) != nil { // its sender was killed
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	assert.Equal(e, "payment.received for shop", hook.Type+" for "+hook.Data.Ref)
	e.mu.Lock()
	defer e.mu.Unlock()
	refused, id := e.refusing.Load(), request.Header.Get("Webhook-Id")
	for _, entry := range hook.Data.Entries {
		if before, offered := e.cameIn[entry.ID]; offered {
			assert.Equal(e, before, id, "a webhook keeps its id")
		}
		e.cameIn[entry.ID] = id
		if !refused && !slices.Contains(e.credited, entry.ID) {
			e.credited = append(e.credited, entry.ID)
		}
	}
	if refused {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

// notifiedBy starts a release's notifier, and returns what kills it.
func (e *endpoint) notifiedBy(r release) (kill func()) {
	secret := e.write("secret", "whsec_"+base64.StdEncoding.EncodeToString([]byte("a secret of thirty-two bytes ..."))+"\n")
	command := e.command(e.Context(), r.quillway, "notify", "--url", e.url, "--secret", secret, "--state", e.path("notify"))
	command.Stderr = e.Output()
	require.NoError(e, child.Start(command))
	kill = sync.OnceFunc(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	e.Cleanup(kill)
	return kill
}

// await waits until exactly these deposits have been credited, in this order.
func (e *endpoint) await(deposits []string) {
	e.network.await(func(context.Context) error {
		e.mu.Lock()
		defer e.mu.Unlock()
		if !slices.Equal(deposits, e.credited) {
			return fmt.Errorf("%v are credited, not %v", e.credited, deposits)
		}
		return nil
	})
}

func (e *endpoint) awaitRefusalOf(deposit string) {
	e.network.await(func(context.Context) error {
		e.mu.Lock()
		defer e.mu.Unlock()
		if e.cameIn[deposit] == "" {
			return fmt.Errorf("no webhook has offered %s", deposit)
		}
		return nil
	})
}
