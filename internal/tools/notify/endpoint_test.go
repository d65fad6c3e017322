package notify

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
)

func TestNoEndpointHasTheSecretOfAnother(t *testing.T) {
	f := newFirm(t)
	secrets := map[string]Secret{"/": f.Secrets[0], "/bo": f.Secrets[0].For(f.URL + "/bo"), "/cy": f.Secrets[0].For(f.URL + "/cy")}
	f.play(func(_ http.ResponseWriter, request *http.Request, _ payload) bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		id, signed := request.Header.Get("Webhook-Id"), request.Header.Get("Webhook-Signature")
		for path, secret := range secrets {
			if path != request.URL.Path {
				assert.NotContains(f, signed, signature([]Secret{secret}, id, request.Header.Get("Webhook-Timestamp"), []byte(f.bodies[id])))
			}
		}
		return false
	})
	f.list("%s,bo,%s/bo\n%s,cy,%[2]s/cy", dev(2), f.URL, dev(3))
	f.pay([]uint64{1, 2, 3}, 1)
	f.start()
	for _, ref := range []string{"ana", "bo", "cy"} {
		f.gets(ref, 1)
	}
}

func TestEachStatusOfAPaymentHasAnIDOfItsOwn(t *testing.T) {
	f := newFirm(t)
	f.pay(both, 1)
	n, ids := &notifier{Config: f.Config, accounts: listOf("%s", dev(1)).accounts}, map[string]bool{}
	n.Client = f.newClient()
	for block, err := range n.Client.Blocks(t.Context(), client.BlockCursor{Height: 2}, client.Confirmed) {
		require.NoError(t, err)
		for _, n.Wait = range []client.Status{client.Confirmed, client.Anchored, client.Final, client.Final} {
			ids[string(must(n.compose(block))[0].message[:idBytes])] = true
		}
		break
	}
	require.Len(t, ids, 3)
}

func TestAnAccountRestsAsLongAsItsEndpointAsksUpToTheLongestRest(t *testing.T) {
	f := newFirm(t)
	q := must(openQueue(f.Dir, f.Genesis.ChainID(), f.disk))
	defer func() { require.NoError(t, q.close()) }()
	ana := holder{account: dev(1)}
	require.NoError(t, q.add([]webhook{{holder: ana, message: []byte("msg_0123456789abcdef0123456789abcdef{}")}}, q.state))
	f.firstRetry = time.Second
	for header, ticks := range map[string]uint8{"": 1, "soon": 1, "30": 31, "99999999999999": 64, time.Now().Add(time.Hour).UTC().Format(http.TimeFormat): 64} {
		f.play(func(w http.ResponseWriter, _ *http.Request, _ payload) bool {
			w.Header().Set("Retry-After", header)
			w.WriteHeader(http.StatusTooManyRequests)
			return true
		})
		c := newCourier(q, listOf("%s,ana,%s", dev(1), f.URL).accounts, f.Config)
		c.restore(ana, 0)
		v := visit{saved: 1}
		require.NoError(t, c.deliver(t.Context(), ana, &v))
		c.finish(c.lines[ana], v)
		require.Equal(t, ticks, c.lines[ana].restsFor, header)
	}
}

func TestAccountsWhoseRequestsHangHoldUpNoOtherAtTheSameEndpoint(t *testing.T) {
	f := newFirm(t)
	f.Concurrency, f.slowAfter = 1, time.Millisecond
	var stuck []uint64
	for i := range uint64(20) {
		f.list("%s,stuck", dev(10+i))
		stuck = append(stuck, 10+i)
	}
	f.play(func(_ http.ResponseWriter, request *http.Request, p payload) bool {
		if p.Data.Ref == "stuck" {
			<-request.Context().Done()
		}
		return p.Data.Ref == "stuck"
	})
	f.pay(stuck, 1)
	f.pay(both, 2)
	f.pay(both, 3)
	f.start()
	f.gets("ana", 2, 3)
}
