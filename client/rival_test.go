package client_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// buried shows a chain in which every block has a final anchor of its own.
func (r *rig) buried(chain *clienttest.Network) clienttest.Trick {
	bundles := clienttest.Editing("/receipts", func(reply *api.Bundle) {
		bundle := must(fromHex(reply.Bundle, ledger.ParseBundle))
		for i, b := range bundle.Blocks {
			bundle.Blocks[i].Settlement = new(ledger.Settlement)
			anchor := ledger.Anchor{Height: b.Header.Height, Hash: b.Header.Hash(), Certificate: b.Certificate}
			(&paperChain{genesis: r.Genesis}).bury(bundle.Blocks[i].Settlement, anchor, 6, r.Genesis.Base.EasiestBits)
		}
		reply.Bundle = toHex(bundle)
	})
	return func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if !bundles(w, request, chain) && !r.finalReceipts()(w, request, chain) {
			chain.ServeHTTP(w, request)
		}
		return true
	}
}

// keeping returns a client that has proven a transfer final.
func (r *rig) keeping(transfer ledger.Transfer, gateways ...*clienttest.Gateway) *client.Client {
	config := r.config(gateways...)
	config.Base = baseFunc(holdsAll)
	c := must(client.New(config))
	require.Equal(r, client.Final, must(c.Check(r.minute(), transfer)).Status)
	return c
}

// sealPayments seals a sender's first payments, in a block each.
func (r *rig) sealPayments(chain *clienttest.Network, sender, count uint64) (transfers []ledger.Transfer) {
	for nonce := range count {
		transfers = append(transfers, r.paying(sender, nonce))
		chain.Seal(transfers[nonce])
	}
	return transfers
}

// waysToFinal each report whether a client calls a transfer final, which is in the block at a height.
var waysToFinal = map[string]func(*rig, *client.Client, ledger.Transfer, uint64) bool{
	"Receipt": func(r *rig, c *client.Client, t ledger.Transfer, _ uint64) bool {
		_, err := c.Receipt(r.minute(), t.ID(r.Genesis.ChainID()), client.Final)
		return err == nil
	},
	"Submit": func(r *rig, c *client.Client, t ledger.Transfer, _ uint64) bool {
		outcomes, _ := c.Submit(r.minute(), []ledger.Transfer{t}, client.Options{Wait: client.Final})
		return outcomes[0].Status == client.Final
	},
	"Incoming": func(r *rig, c *client.Client, t ledger.Transfer, height uint64) bool {
		for _, err := range c.Incoming(r.minute(), t.To(), r.here(client.Cursor{Height: height}), client.Final) {
			return err == nil
		}
		return false
	},
	"Blocks": func(r *rig, c *client.Client, _ ledger.Transfer, height uint64) bool {
		for _, err := range c.Blocks(r.minute(), client.BlockCursor{Height: height}, client.Final) {
			return err == nil
		}
		return false
	},
}

func TestNoCallTakesABuriedRivalForFinal(t *testing.T) {
	for name, isFinal := range waysToFinal {
		t.Run(name, func(t *testing.T) {
			for i := range uint64(3) { // below the kept block, beside it and above it
				for _, lies := range []bool{false, true} {
					onPaper(t, func(r *rig) {
						fork, gateway := r.Fork(0), r.Gateway(r.buried(r.Network))
						transfers := r.sealPayments(r.Network, 0, 3)
						c := r.keeping(transfers[1], gateway)
						if lies {
							transfers = r.sealPayments(fork, 1, 3)
							gateway.Play(r.buried(fork))
						}
						require.Equal(r, !lies, isFinal(r, c, transfers[i], i+1), "block %d", i+1)
					})
				}
			}
		})
	}
}

func TestARiseOfSupplyInABuriedRivalIsNotFinal(t *testing.T) {
	onPaper(t, func(r *rig) {
		truth := r.Fork(0)
		gateway := r.Gateway(r.buried(truth))
		r.listPesos()
		height := r.Seal() + 1
		r.change(pesos, func(c *ledger.Currency) { c.Supply += 9 })
		c := r.keeping(r.sealPayments(truth, 1, 1)[0], gateway, r.settling(height, 6))
		require.False(r, waysToFinal["Blocks"](r, c, nil, height))
	})
}

func TestOfTwoRivalsThatAreCheckedAtOnceOneIsFinal(t *testing.T) {
	onPaper(t, func(r *rig) {
		transfers, gateway := r.sealPayments(r.Network, 0, 2), r.Gateway(r.buried(r.Network))
		fork, c := r.Fork(1), r.keeping(transfers[0], gateway)
		rival := r.sealPayments(fork, 1, 2)[1]
		asked, answer, passed := make(chan bool, 1), make(chan bool), make(chan bool)
		gateway.Play(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if strings.HasSuffix(request.URL.Path, "/1/path") {
				asked <- true
				<-answer
			}
			return r.buried(fork)(w, request, honest)
		})
		go func() { passed <- waysToFinal["Receipt"](r, c, rival, 3) }()
		<-asked
		gateway.Play(r.buried(r.Network))
		require.True(r, waysToFinal["Receipt"](r, c, transfers[1], 2))
		close(answer)
		require.False(r, <-passed)
	})
}

func TestAGatewayWithNoPathProvesAnchoredAndAnotherFinal(t *testing.T) {
	onPaper(t, func(r *rig) {
		transfers, whole := r.sealPayments(r.Network, 0, 2), r.buried(r.Network)
		refuse := clienttest.Saying(map[string]any{"/path": api.NewProblem(api.CodeUnavailable, "it has a hole")})
		holed := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			return refuse(w, request, honest) || whole(w, request, honest)
		})
		require.Equal(r, client.Anchored, must(r.keeping(transfers[0], holed).Check(r.minute(), transfers[1])).Status)
		require.Equal(r, client.Final, must(r.keeping(transfers[0], holed, r.Gateway(whole)).Check(r.minute(), transfers[1])).Status)
		for name, isFinal := range waysToFinal {
			require.True(r, isFinal(r, r.keeping(transfers[0], holed, r.Gateway(whole)), transfers[1], 2), name)
		}
	})
}

// A payout is confirmed in a rival, and the final block of that height has only its first transfer.
func TestAFinalReceiptRaisesNoTransferOfARival(t *testing.T) {
	onPaper(t, func(r *rig) {
		fork, transfers := r.Fork(0), []ledger.Transfer{r.paying(0, 0), r.paying(0, 1), r.paying(0, 2)}
		fork.Seal(transfers...)
		r.Seal(transfers[0])
		r.Seal(transfers[1])
		config := r.config(r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if request.Method == http.MethodPost {
				return r.buried(fork)(w, request, honest)
			}
			return r.buried(r.Network)(w, request, honest)
		}))
		o := must(must(client.New(config)).Submit(r.minute(), transfers, client.Options{}))
		config.Base = baseFunc(holdsAll)
		require.NoError(r, must(client.New(config)).Await(r.minute(), o, client.Final))
		require.Equal(r, []client.Status{client.Final, client.Final, client.Confirmed}, []client.Status{o[0].Status, o[1].Status, o[2].Status})

		// This call learns of the final block before it has called the rival's transfer confirmed.
		o = must(must(client.New(config)).Submit(r.minute(), transfers, client.Options{Wait: client.Final}))
		require.Equal(r, []client.Status{client.Final, client.Final, client.Pending}, []client.Status{o[0].Status, o[1].Status, o[2].Status})
	})
}

func TestANewPaymentInARivalOfAFinalBlockIsNotConfirmed(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		fork, transfers := r.Fork(0), r.sealPayments(r.Network, 0, 2)
		c := r.keeping(transfers[1], r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if request.Method == http.MethodPost {
				return r.buried(fork)(w, request, honest)
			}
			return r.buried(r.Network)(w, request, honest)
		}))
		require.Equal(r, client.Pending, r.send(c.NewWallet(ledger.DevKey(5), nil), five).Status)
	})
}
