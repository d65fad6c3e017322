package client_test

import (
	"encoding/hex"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

func TestAProofThatLeavesOutWhatIsHeldIsCheckedAsAWhole(t *testing.T) {
	onPaper(t, func(r *rig) {
		var offeredKeys []bool
		c := r.surveyed(r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if !strings.HasPrefix(request.URL.Path, "/v1/accounts/") {
				return false
			}
			truth, reply := httptest.NewRecorder(), new(api.Account)
			honest.ServeHTTP(truth, request)
			must(0, json.Unmarshal(truth.Body.Bytes(), reply))
			proof := must(ledger.ParseBalanceProof(must(hex.DecodeString(reply.Proof))))
			offer, _ := api.ParseOffer(strings.Split(request.Header.Get("Accept"), ",")[1])
			if offeredKeys = append(offeredKeys, offer.Keys); len(offeredKeys) == 3 {
				ledger.Account{Balance: 1}.Put(proof.Account.Leaf[proof.Account.Position%ledger.AccountsPerLeaf*ledger.AccountBytes:])
			}
			w.Header().Set("Content-Type", api.ShortProofType)
			must(w.Write(proof.AppendShort(nil, offer)))
			return true
		}))
		for range 3 {
			account := must(c.Account(r.minute(), shop))
			require.EqualValues(r, clienttest.Opening, account.Balance)
			_, _, err := must(ledger.ParseBalanceProof(account.Proof.Bytes())).Verify(r.Genesis, shop)
			require.NoError(r, err, "what the caller gets is whole")
		}
		require.Equal(r, []bool{false, true, true, false}, offeredKeys, "after the lie, the client asks for everything")
	})
}

func TestAShortReceiptIsCheckedAsAWhole(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		var seen []string
		w := r.wallet(r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if strings.HasSuffix(request.URL.Path, "/receipt") {
				seen = append(seen, "fetched")
			}
			if !strings.HasPrefix(request.Header.Get("Accept"), api.AcceptShortReceipt) { // it may go on to name prices
				return false
			}
			truth, reply := httptest.NewRecorder(), new(api.BatchReply)
			honest.ServeHTTP(truth, request)
			must(0, json.Unmarshal(truth.Body.Bytes(), reply))
			receipt := must(ledger.NewVerifier(r.Genesis).Bundle(must(ledger.ParseBundle(must(hex.DecodeString(reply.Bundle))))))[0][0].Proof
			if seen = append(seen, "short"); len(seen) == 2 {
				receipt.Header.Height += 100
			}
			w.Header().Set("Content-Type", api.ShortReceiptType)
			must(w.Write(receipt.AppendShort(nil)))
			return true
		}))
		for range 2 {
			require.Less(r, r.pays(w, client.Payment{To: shop, Amount: 5}).Height, uint64(100))
		}
		require.Equal(r, []string{"short", "short", "fetched"}, seen)
	})
}
