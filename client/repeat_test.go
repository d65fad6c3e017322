package client_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// afterRestart has a token that covers every block, and nothing else from its earlier run.
func (r *rig) afterRestart(trick clienttest.Trick) *client.Client {
	config := r.config(r.Gateway(trick))
	config.Base, config.Token = baseFunc(holdsAll), "00000000000000ff-ff"
	return must(client.New(config))
}

func TestASavedTokenAloneKeepsARepeatedTransferFinal(t *testing.T) {
	onPaper(t, func(r *rig) {
		transfer := r.paying(0, 0)
		r.Seal(transfer)
		anchors, saysSo := r.finalReceipts(), clienttest.Editing("/batch", func(reply *api.BatchReply) { reply.Results[0].Status = api.Final })
		byItsWord := r.afterRestart(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			return anchors(w, request, honest) || saysSo(w, request, honest)
		})
		require.Equal(r, client.Final, r.submit(byItsWord, transfer).Status)

		time.Sleep(time.Second)
		require.Equal(r, client.Final, r.submit(r.afterRestart(anchors), transfer).Status, "by its date")
	})
}

func TestARepeatedTransferStaysFinalThroughARestartThatSavedNothing(t *testing.T) {
	onPaper(t, func(r *rig) {
		transfer := r.paying(0, 0)
		r.Seal(transfer)
		anchors, saysSo := r.finalReceipts(), clienttest.Editing("/batch", func(reply *api.BatchReply) { reply.Results[0].Status = api.Final })
		c := r.withBase(holdsAll, r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			return anchors(w, request, honest) || saysSo(w, request, honest)
		}))
		require.Equal(r, client.Final, r.submit(c, transfer).Status)
	})
}

func TestARefStaysFinalThoughNeitherItsDateNorItsGatewayShowsItsAge(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		store, rent := r.store(), client.Payment{Ref: "rent", To: shop, Amount: 5}
		for _, want := range []client.Status{client.Confirmed, client.Final} { // a new payment asks for no receipt
			wallet := r.withBase(holdsAll, r.Gateway(r.finalReceipts())).NewWallet(ledger.DevKey(0), store)
			require.Equal(r, want, r.send(wallet, rent).Status)
		}
	})
}

func TestSubmitKeepsFinalThoughNeitherTheDateNorTheGatewayShowsATransfersAge(t *testing.T) {
	onPaper(t, func(r *rig) {
		transfer := r.paying(0, 0)
		r.Seal(transfer)
		require.Equal(r, client.Final, r.submit(r.afterRestart(r.finalReceipts()), transfer).Status)
		require.Equal(r, client.Final, r.submit(r.withBase(holdsAll, r.Gateway(r.finalReceipts())), transfer).Status, "with no token")
	})
}

func TestSubmitReadsOneStatusForAllOfANewBlock(t *testing.T) {
	onPaper(t, func(r *rig) {
		must(r.withBase(holdsAll, r.honest).Submit(r.minute(), []ledger.Transfer{r.paying(0, 0), r.paying(0, 1), r.paying(0, 2)}, client.Options{}))
		require.Len(r, slices.DeleteFunc(r.honest.Heard(), func(e clienttest.Exchange) bool { return !strings.HasSuffix(e.URL.Path, "/receipt") }), 1)
	})
}

func TestTheLegsOfAnExchangeHaveOneStatusThoughOnlyOneReceiptComes(t *testing.T) {
	withPesos(t, func(r *rig) {
		legs, anchors := r.legs(), r.finalReceipts()
		r.Seal(legs...)
		time.Sleep(time.Second)
		var dead atomic.Bool
		c := r.afterRestart(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if dead.Load() {
				w.WriteHeader(http.StatusBadGateway)
				return true
			}
			dead.Store(strings.HasSuffix(request.URL.Path, "/receipt"))
			return anchors(w, request, honest)
		})
		for _, o := range must(c.Submit(r.minute(), legs, client.Options{})) {
			require.Equal(r, client.Final, o.Status)
		}
	})
}

func TestAFinalReceiptWithMadeUpHeadersHasTheOtherGatewaysAsked(t *testing.T) {
	onPaper(t, func(r *rig) {
		config, transfers := r.savedFinal()
		id := transfers[0].ID(r.Genesis.ChainID())
		truth := must(must(client.New(config)).Receipt(r.minute(), id, ""))
		forged := must(ledger.ParseReceipt(truth.Proof.Bytes()))
		redate(forged.Settlement, 0, time.Now().Add(time.Hour))
		config.Base = onlyBaseBlock(truth.BaseBlocks[ledger.FinalDepth-1])
		config.Gateways = append([]string{r.saying(map[string]any{"/receipt": api.Receipt{Receipt: toHex(forged)}}).URL}, config.Gateways...)
		for _, wait := range []client.Status{"", client.Final} {
			require.Equal(r, api.Final, must(must(client.New(config)).Receipt(r.minute(), id, wait)).Proven.Status())
		}
	})
}

type onlyBaseBlock ledger.Hash

func (b onlyBaseBlock) Holds(_ context.Context, block ledger.Hash) (bool, error) {
	return block == ledger.Hash(b), nil
}
