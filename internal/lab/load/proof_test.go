package load

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// A provenBlock holds the transfer of oneTransfer, after which account 2 has 5.
type provenBlock struct {
	result  api.Result
	account api.Account
}

func newProvenBlock(n *fakeNetwork) provenBlock {
	signers, chainID, to := ledgertest.NewSigners(0, 1), n.genesis.ChainID(), ledger.KeyOf(ledger.DevKey(2))
	transfer, account := ledger.Payment{To: to, Amount: 5}.Sign(chainID, ledger.DevKey(1)), ledger.AccountProof{Accounts: 1}
	copy(account.Leaf[:], binary.BigEndian.AppendUint64(to[:], 5))
	head := signers.Next(n.genesis.Tip(), transfer).Head
	head.StateRoot = ledger.StateRoot(1, ledger.ClimbState(sha256.Sum256(account.Leaf[:]), 0, account.Path[:]))
	signed := signers.Sign(chainID, head)
	receipt := ledger.Receipt{Transfer: transfer, Header: signed.Header, Certificate: signed.Certificate}
	balance := ledger.BalanceProof{Account: account, Header: signed.Header, Certificate: signed.Certificate}
	return provenBlock{
		api.Result{ID: transfer.ID(chainID).String(), Status: api.Confirmed, Height: 1, BlockHash: signed.Hash().String(), Receipt: hex.EncodeToString(receipt.Bytes())},
		api.Account{Balance: 5, Height: 1, Proof: hex.EncodeToString(balance.Bytes())},
	}
}

func TestAWaitEndsOnlyAtATrueProof(t *testing.T) {
	t.Parallel()
	const payAndRead = oneTransfer + "\n" + `{"at_ms":0,"op":"read","account":2}`
	for verdict, spoil := range map[string]func(*provenBlock){
		history.ProofMissing: func(b *provenBlock) { b.result.Receipt, b.account.Proof = "", "" },
		history.ProofFalse:   func(b *provenBlock) { b.result.Receipt, b.account.Balance = b.result.Receipt[2:], 6 },
	} {
		n := newFakeNetwork(10)
		honest, asked := newProvenBlock(n), map[string]bool{}
		spoilt := honest
		spoil(&spoilt)
		n.prove = func(r *http.Request) any {
			b := spoilt
			if asked[r.URL.Path] || strings.HasSuffix(r.URL.Path, "/receipt") {
				b = honest
			}
			asked[r.URL.Path] = true
			if strings.HasPrefix(r.URL.Path, "/v1/accounts/") {
				return b.account
			}
			return b.result
		}
		config := traceConfig(t, n, payAndRead, n.gateway(t, nil).URL)
		config.Proofs, config.Connections = Proofs{On: true, CheckEvery: 1}, 2
		result, err := Run(t.Context(), config)
		require.Equal(t, verdict == history.ProofFalse, err != nil, "%s: %v", verdict, err)
		require.Equal(t, map[string]int64{verdict: 2, history.ProofChecked: 2}, result.Proofs)
		require.Equal(t, []int64{1, 0}, []int64{result.Confirmed, result.ReadsFailed})
		require.GreaterOrEqual(t, result.ReadP99Ms, 1000.0)
	}
}

func TestWhatIsNeverProvenIsUnconfirmed(t *testing.T) {
	t.Parallel()
	n := newFakeNetwork(10)
	batch := oneTransfer + "\n" + strings.Replace(oneTransfer, `"nonce":0`, `"nonce":1`, 1)
	config := traceConfig(t, n, batch, n.gateway(t, nil).URL)
	config.Proofs.On, config.DrainTimeout = true, 3*time.Second
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.Equal(t, []int64{0, 2}, []int64{result.Confirmed, result.Unconfirmed})
	require.Contains(t, result.Wallets, "1 in 100 is checked")
}
