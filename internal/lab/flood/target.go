// Package flood offers a network more valid transfers than it can confirm, plays the attacks on what a producer owes,
// and times honest wallets beside them. It spends from devnet accounts, whose keys everyone knows, and uses only the
// gateways' HTTP API, so it can be run from another machine and against another release.
package flood

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/load"
	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/ledger"
)

// A Target is a network, as its gateways describe it.
type Target struct {
	Gateways []string

	chainID      ledger.Hash
	fee, reserve uint64
}

// Scout asks the first gateway about its network.
func Scout(ctx context.Context, gateways []string) (Target, error) {
	var status api.Status
	var settings api.Settings
	t := Target{Gateways: gateways}
	err := errors.Join(t.get(ctx, "/v1/status", &status), t.get(ctx, "/v1/settings", &settings))
	if err != nil {
		return t, err
	}
	t.fee, t.reserve = settings.MinFee, settings.Reserve
	return t, t.chainID.UnmarshalText([]byte(status.ChainID))
}

// Only is the target as seen by someone who uses one of its gateways.
func (t Target) Only(gateway int) Target {
	t.Gateways = t.Gateways[gateway : gateway+1]
	return t
}

// Accounts is a range of a devnet's accounts. Whatever is played at the same time needs a range of its own.
type Accounts struct{ First, Count uint64 }

// An account is one of those, with the next nonce that has not been signed.
type account struct {
	private        ed25519.PrivateKey
	key            ledger.Key
	nonce, balance uint64
}

func (t Target) open(ctx context.Context, accounts Accounts) ([]*account, error) {
	all := make([]*account, accounts.Count)
	var readers errgroup.Group
	readers.SetLimit(128) // each read waits for a round trip to 70% of the weight
	for i := range all {
		readers.Go(func() error {
			private := ledger.DevKey(accounts.First + uint64(i))
			all[i] = &account{private: private, key: ledger.KeyOf(private)}
			return t.read(ctx, all[i])
		})
	}
	return all, readers.Wait()
}

func (t Target) read(ctx context.Context, a *account) error {
	var state api.Account
	err := t.get(ctx, "/v1/accounts/"+a.key.String(), &state)
	a.nonce, a.balance = state.Nonce, state.Balance
	return err
}

// get asks the first gateway.
func (t Target) get(ctx context.Context, path string, reply any) error {
	return web.Read(ctx, t.Gateways[0]+path, reply)
}

// sink is paid by all that moves no money worth following.
var sink = ledger.KeyOf(ledger.DevKey(0))

func (t Target) sign(from *account, p ledger.Payment) ledger.Transfer {
	if p.Fee = t.fee; p.To == (ledger.Key{}) {
		p.To = sink
	}
	return load.SignCheaply(t.chainID, p, [ed25519.SeedSize]byte(from.private), from.key)
}

// run signs an account's next nonces.
func (t Target) run(from *account, count int, validUntil uint64) []ledger.Transfer {
	transfers := make([]ledger.Transfer, count)
	for i := range transfers {
		transfers[i] = t.sign(from, ledger.Payment{Amount: 1, Nonce: from.nonce, ValidUntil: validUntil})
		from.nonce++
	}
	return transfers
}

// The loopback networks, 127.x.0.0/16, from which each kind of client calls. A gateway that is elsewhere sees
// them all at this machine's one address.
const (
	floodNet = 70 + iota
	walletNet
	bulkNet
	strangerNet
)

// A client calls gateways from one address.
type client struct{ *http.Client }

func newClient(network byte, number int) client {
	from := net.IPv4(127, network, byte(number/250), byte(1+number%250))
	isLocal := func(address string) bool {
		to, err := netip.ParseAddrPort(address)
		return err == nil && to.Addr().IsLoopback()
	}
	return client{&http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: 1024,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if isLocal(address) {
				return wan.DialFrom(ctx, from, address)
			}
			return wan.Dial(ctx, network, address)
		},
		DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			dialer := new(net.Dialer)
			if isLocal(address) {
				dialer.LocalAddr = &net.TCPAddr{IP: from}
			}
			return web.DialTLS(dialer, "http/1.1")(ctx, network, address)
		},
	}}}
}

func encode(transfers []ledger.Transfer) []byte {
	body := append(make([]byte, 0, 2*ledger.TransferBytes(transfers)+3*len(transfers)+16), `{"transfers":[`...)
	for _, t := range transfers {
		body = append(hex.AppendEncode(append(body, '"'), t), '"', ',')
	}
	return append(body[:len(body)-1], "]}"...)
}

// post sends a batch once, and returns a result for each transfer, or none if the request was turned away whole.
func (c client) post(ctx context.Context, gateway, query string, body []byte) ([]api.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, gateway+"/v1/transfers/batch"+query, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := c.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	switch {
	case err != nil || response.StatusCode == http.StatusTooManyRequests:
		return nil, err
	case response.StatusCode >= http.StatusMultipleChoices:
		return nil, fmt.Errorf("%s: %s: %.200s", gateway, response.Status, data)
	}
	var reply api.BatchReply
	err = json.Unmarshal(data, &reply)
	return reply.Results, err
}

// send is post for a stranger, who does not care what becomes of its transfers.
func (c client) send(ctx context.Context, gateway string, transfers ...ledger.Transfer) {
	_, _ = c.post(ctx, gateway, "", encode(transfers))
}
