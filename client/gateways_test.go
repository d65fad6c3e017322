package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestAClientNeedsAGenesisAndAGateway(t *testing.T) {
	genesis := ledgertest.NewSigners(0, 1).Genesis()
	for why, config := range map[string]client.Config{
		"genesis":                {Gateways: []string{"https://a"}},
		"at least one":           {Genesis: genesis},
		`"ftp://a" is not a URL`: {Genesis: genesis, Gateways: []string{"ftp://a"}},
		`"https:" is not a URL`:  {Genesis: genesis, Gateways: []string{"https:"}},
	} {
		_, err := client.New(config)
		require.ErrorContains(t, err, why)
	}
}

func TestAGatewayOfAnotherChainIsNotBelieved(t *testing.T) {
	onPaper(t, func(r *rig) {
		chainID := r.Genesis.ChainID()
		other := r.saying(map[string]any{"/genesis": clienttest.New(ledgertest.NewSigners(0, 2)).Genesis, "/status": api.Status{ChainID: "other"}})
		require.Equal(r, chainID, must(r.config(other, r.honest).FetchGenesis(r.minute(), chainID)).ChainID())
		require.Equal(r, chainID.String(), must(r.connect(other, r.honest).Status(r.minute())).ChainID)
	})
}

func TestARefusalCountsOnlyOnceEveryGatewayHasHadItsChance(t *testing.T) {
	onPaper(t, func(r *rig) {
		denying, silent := r.Gateway(always(refusing(api.CodeNotFound, ""))), r.Gateway(always(hanging))
		c, failures := r.watching(denying, r.honest)
		must(c.Status(r.minute()))
		must(c.Status(r.minute()))
		require.Len(r, denying.Heard(), 1, "the gateway that answered is asked first")
		require.Empty(r, failures, "a refusal is no failure")

		_, err := r.connect(denying, silent).Status(r.within(time.Second))
		require.True(r, errors.Is(err, context.DeadlineExceeded) && !client.IsNotFound(err) && strings.Contains(err.Error(), "not_found"), err)
		_, err = r.connect(denying, silent).Status(r.minute())
		require.True(r, client.IsNotFound(err), err)
		_, err = r.connect(r.Gateway(always(refusing(api.CodeMalformed, "")))).Status(r.minute())
		require.False(r, client.IsNotFound(err))
	})
}

func TestAClientKeepsTryingAFailingGatewayButEverMoreSeldom(t *testing.T) {
	for _, fail := range []func(http.ResponseWriter, *http.Request){
		refusing(api.CodeBehind, ""),
		func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "{}", http.StatusBadGateway) },
	} {
		onPaper(t, func(r *rig) {
			g := r.Gateway(always(fail))
			time.AfterFunc(50*time.Second, func() { g.Play(nil) })
			must(r.connect(g).Status(r.within(53 * time.Second)))
			require.Less(r, len(g.Heard()), 58)
		})
	}
}

func TestATokenFromTheFutureStopsNoPaymentAndNoCredit(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.SetPrices(1, 100)
		config := r.config(r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if api.Newer(api.LeastToken, request.Header.Get(api.SeenHeader)) != api.LeastToken {
				return always(refusing(api.CodeBehind, ""))(w, request, honest)
			}
			return clienttest.Editing("/batch", func(reply *api.BatchReply) { reply.Bundle = "" })(w, request, honest)
		}))
		config.Token = "00000000ffffffff-ff"
		c := must(client.New(config))
		require.True(r, must(c.NewWallet(ledger.DevKey(0), nil).SendAll(r.minute(), payout(2), client.Options{}))[1].Paid())
		require.Equal(r, client.Rejected, r.submit(c, r.paying(0, 0)).Status)
		r.credits(c, client.Cursor{}, 2)
	})
}

func TestAPartnersKeyGoesToItsOwnGatewayAlone(t *testing.T) {
	onPaper(t, func(r *rig) {
		partner := r.Gateway(always(refusing(api.CodeBehind, "")))
		config := r.config(partner, r.honest)
		config.PartnerKeys = map[string]string{partner.URL: "secret"}
		must(must(client.New(config)).Status(r.minute()))
		require.Equal(r, []string{"Bearer secret", ""}, []string{partner.Heard()[0].Header.Get("Authorization"), r.honest.Heard()[0].Header.Get("Authorization")})
	})
}

func TestAPartnersKeyIsNeverSentInTheClear(t *testing.T) {
	genesis := ledgertest.NewSigners(0, 1).Genesis()
	for gateway, isSafe := range map[string]bool{
		"https://a.example": true, "http://127.0.0.1:80": true, "http://[::1]/": true, "http://localhost": true,
		"http://a.example": false, "HTTP://a.example/": false, "http://10.0.0.1": false, "http://127.0.0.1.example": false,
		"http://localhost@a.example": false,
	} {
		config := client.Config{Genesis: genesis, Gateways: []string{gateway}}
		must(client.New(config))
		config.PartnerKeys = map[string]string{gateway: "secret"}
		if _, err := client.New(config); isSafe {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "could read its partner key", gateway)
		}
	}
}

// A flood answers every request with a body that has no end.
type flood struct{ status, bytes int }

func (f *flood) RoundTrip(*http.Request) (*http.Response, error) {
	time.Sleep(time.Second)
	return &http.Response{StatusCode: f.status, Body: io.NopCloser(f)}, nil
}

func (f *flood) Read(into []byte) (int, error) {
	if f.bytes > 4*ledger.MaxBlockBytes {
		return 0, io.EOF
	}
	f.bytes += len(into)
	return copy(into, strings.Repeat(" ", len(into))), nil
}

func TestARefusalWithNoEndIsNotReadWhole(t *testing.T) {
	onPaper(t, func(r *rig) {
		config, f := r.config(r.honest), &flood{status: http.StatusBadGateway}
		config.HTTP = &http.Client{Transport: f}
		_, err := must(client.New(config)).Status(r.within(time.Second))
		require.Error(r, err)
		require.Less(r, f.bytes, 1<<20)
	})
}

func TestAStreamResumesElsewhereAfterItsLastEventAndKeepsItsToken(t *testing.T) {
	onPaper(t, func(r *rig) {
		const token = "0000000000000009-a"
		streaming := func(n int) *clienttest.Gateway {
			return r.Gateway(always(func(w http.ResponseWriter, _ *http.Request) {
				_, _ = fmt.Fprintf(w, "id: %s.%d\nevent: block\ndata: {}\n\nid: cut\ndata: {}\n", token, n)
			}))
		}
		second := streaming(2)
		c, ids := r.connect(r.Gateway(always(hanging)), streaming(1), second), []string{}
		for event, err := range c.Events(r.minute(), client.Subscription{From: 5}) {
			require.NoError(r, err)
			if ids = append(ids, event.ID); len(ids) == 2 {
				break
			}
		}
		require.Equal(r, []string{token + ".1", token + ".2"}, ids)
		require.Equal(r, []string{"last_event_id=" + ids[0], token}, []string{second.Heard()[0].URL.RawQuery, c.Token()})
	})
}

func TestAStreamEndsOnlyWhenEveryGatewayRefusesIt(t *testing.T) {
	onPaper(t, func(r *rig) {
		denying, failing := r.Gateway(always(refusing(api.CodeMalformed, ""))), r.Gateway(always(refusing(api.CodeBehind, "")))
		for _, other := range []*clienttest.Gateway{denying, failing} {
			for _, err := range r.connect(denying, other).Events(r.minute(), client.Subscription{}) {
				require.Equal(r, other == failing, errors.Is(err, context.DeadlineExceeded), err)
			}
		}
	})
}

// A stall answers with the start of a stream, and then nothing.
type stall struct{ opened []time.Time }

func (s *stall) RoundTrip(request *http.Request) (*http.Response, error) {
	s.opened = append(s.opened, time.Now())
	body, w := io.Pipe()
	context.AfterFunc(request.Context(), func() { _ = w.Close() })
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestASilentStreamCountsAsBroken(t *testing.T) {
	onPaper(t, func(r *rig) {
		config, s := r.config(r.honest), new(stall)
		config.HTTP = &http.Client{Transport: s}
		must(client.New(config)).Events(r.within(20*time.Second), client.Subscription{})(func(client.Event, error) bool { return true })
		require.Len(r, s.opened, 2)
	})
}

func TestABaseNodeHoldsOnlyABlockOnItsHeaviestFork(t *testing.T) {
	for reply, want := range map[string]string{
		`{"result":{"confirmations":1}}`:  "true <nil>",
		`{"result":{"confirmations":-1}}`: "false <nil>",
		`{"error":{"code":-5}}`:           "false <nil>",
		`{}`:                              "false the base node answered",
	} {
		onPaper(t, func(r *rig) {
			node := r.Gateway(always(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, reply) }))
			held, err := client.BaseNode{URL: node.URL, HTTP: r.HTTP()}.Holds(r.minute(), ledger.Hash{1})
			require.Contains(r, fmt.Sprint(held, " ", err), want)
		})
	}
	_, err := client.BaseNode{URL: "http://user:secret@a b"}.Holds(t.Context(), ledger.Hash{})
	require.NotContains(t, err.Error(), "secret")
}
