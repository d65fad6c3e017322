package gateway

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/history"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// amend adds a switch block that changes the settings, and the signers too unless next is nil.
func (w *world) amend(next *ledgertest.Signers) {
	b, settings := w.draft(), *w.chain.Tip().Settings
	settings.MaxBlockBytes++
	if next == nil {
		b.SetSwitch(w.signers.Approve(w.genesis.ChainID(), b.Epoch.Number+1, nil, &settings))
		w.commit(b)
		return
	}
	ledgertest.Announce(&settings, next.Set.Generation+1)
	b.SetSwitch(w.signers.Approve(w.genesis.ChainID(), b.Epoch.Number+1, next.Set, &settings))
	w.commit(b)
	w.signers = next
}

func parsed[T any](t *testing.T, text string, parse func([]byte) (T, error)) T {
	value, err := parse(unhex(t, text))
	require.NoError(t, err)
	return value
}

// proveAll has a verifier check every kind of proof of a transfer and its sender, and returns the replies' sizes.
func (s *site) proveAll(t *testing.T, v *ledger.Verifier, transfer ledger.Transfer) (sizes []int) {
	known := func() string { return "known_signers=" + v.KnownSigners() }
	counted := func(a answer) answer {
		sizes = append(sizes, len(a.body))
		return a
	}
	sent := as[api.Result](counted(s.settle().send(transfer, "?proof=true&"+known())))
	batch := as[api.BatchReply](counted(s.post("/v1/transfers/batch?proof=true&"+known(), api.BatchRequest{Transfers: []string{fmt.Sprintf("%x", []byte(transfer))}})))
	account := "/v1/accounts/" + transfer.From().String()
	for _, receipt := range []string{sent.Receipt, as[api.Receipt](counted(s.about(transfer, "/receipt?"+known()))).Receipt} {
		_, err := v.Receipt(parsed(t, receipt, ledger.ParseReceipt))
		require.NoError(t, err)
	}
	for _, bundle := range []string{batch.Bundle, as[api.Bundle](counted(s.get(fmt.Sprint(account, "/receipts?from_height=", sent.Height, "&", known())))).Bundle} {
		blocks, err := v.Bundle(parsed(t, bundle, ledger.ParseBundle))
		require.NoError(t, err)
		require.NotEmpty(t, blocks)
	}
	_, _, err := v.Balance(parsed(t, as[api.Account](counted(s.get(account+"?proof=true&"+known()))).Proof, ledger.ParseBalanceProof), transfer.From())
	require.NoError(t, err)
	block := as[api.Block](counted(s.get(fmt.Sprint("/v1/blocks/", sent.Height, "?proof=true&", known()))))
	require.NoError(t, v.Header(parsed(t, block.Proof, ledger.ParseHeaderProof)))
	settings := as[api.Settings](counted(s.get("/v1/settings?proof=true&" + known())))
	proof := parsed(t, settings.Proof, ledger.ParseHeaderProof)
	require.NoError(t, v.Header(proof))
	_, err = ledger.ParseSettings(unhex(t, settings.Raw), proof.Header.NextSettings)
	require.NoError(t, err)
	return sizes
}

func TestProofsDoNotGrowWithTheNetworksAge(t *testing.T) {
	t.Parallel()
	signers, settingsChanges := 200, 100
	if testing.Short() {
		signers, settingsChanges = 20, 10
	}
	w := newWorld(t)
	w.signers = ledgertest.NewSigners(0, slices.Repeat([]uint64{1}, signers)...)
	genesis := w.signers.Genesis()
	genesis.Base, genesis.Settings, genesis.Opening = w.genesis.Base, w.genesis.Settings, w.genesis.Opening
	w.genesis = genesis
	w.chain = w.openChain(vfs.NewMem())
	s, v, nonce := w.open(), ledger.NewVerifier(genesis), uint64(0)
	pay := func() []int {
		transfer := w.pay(0, 1, nonce)
		w.seal() // which takes the mandate that follows a switch
		w.seal(transfer)
		nonce++
		return s.proveAll(t, v, transfer)
	}
	firstDay := pay()
	for range settingsChanges {
		w.amend(nil)
	}
	amended := pay()
	for range 12 {
		next := w.signers.Replacing(10)
		b, notice := w.draft(), w.chain.Tip().NoticeFor(&ledger.Switch{Signers: next.Set, Settings: w.chain.Tip().Settings})
		b.SetSwitch(w.signers.Approve(genesis.ChainID(), notice.Epoch, nil, notice.Settings))
		w.commit(b)
		w.amend(next)
	}
	catchingUp, upToDate := pay(), pay()
	t.Logf("bytes of a payment's reply, a batch's, a receipt, a bundle, a balance, a block and the settings:\nfirst day %v\nsettings changed %v\ncatching up %v\nup to date %v",
		firstDay, amended, catchingUp, upToDate)
	for i, first := range firstDay {
		require.LessOrEqual(t, max(amended[i], upToDate[i]), first*11/10, i)
	}

	for _, query := range []string{"", "?known_signers=00"} {
		_, err := parsed(t, as[api.Receipt](s.about(w.pay(0, 1, nonce-1), "/receipt"+query)).Receipt, ledger.ParseReceipt).Verify(genesis)
		require.NoError(t, err, "it is whole")
	}
	partly := parsed(t, as[api.Receipt](s.about(w.pay(0, 1, nonce-1), "/receipt?known_signers="+v.Lineage()[:9].ID())).Receipt, ledger.ParseReceipt)
	require.Len(t, partly.Switches, 3)
}

func TestTheChangesOfSignersComeInPages(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for range api.LineagePage + 1 {
		w.amend(nil)
		next := *w.signers
		next.Set = &ledger.SignerSet{Generation: next.Set.Generation + 1, Signers: next.Set.Signers}
		w.amend(&next)
	}
	s, v := w.open().settle(), ledger.NewVerifier(w.genesis)
	require.Len(t, parsed(t, as[api.Lineage](s.get("/v1/lineage?limit=1")).Switches, ledger.ParseLineage), 1)
	for _, want := range []int{api.LineagePage, 1, 0} {
		page := parsed(t, as[api.Lineage](s.get("/v1/lineage?known_signers="+v.KnownSigners())).Switches, ledger.ParseLineage)
		require.Len(t, page, want)
		require.NoError(t, v.Learn(page))
	}
}

func TestEveryProofOfARetiredSetsBlockComesWithThePathToItsRetirement(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	v := ledger.NewVerifier(s.genesis)
	transfer := s.pay(0, 1, 0)
	s.seal(transfer)
	s.seal()
	s.marksWait = true
	s.anchor(1)
	s.amend(nil)
	s.amend(s.signers.Replacing(1))
	s.amend(s.signers.Replacing(1))
	for range 2 { // as a new client, and as one that has seen them retire
		s.proveAll(t, v, transfer)
	}
	require.Len(t, v.Lineage(), 2)
	for height, since := range map[uint64]uint64{3: 1, 4: 4, 5: 5, 6: 6} {
		require.Equal(t, since, as[api.Settings](s.get(fmt.Sprint("/v1/settings?height=", height))).SinceHeight)
	}
}

func TestThePathToARetirementCrossesTheBucketAndAHole(t *testing.T) {
	t.Parallel()
	s, _, paid := windowed(t, func(c *archive.Config) {
		c.Lost = []chain.Span{{First: 95, Last: 105}} // around the switch block
		c.Chain = holedChain{c.Chain, c.Lost}
	})
	receipt := parsed(t, as[api.Receipt](s.about(paid[5], "/receipt")).Receipt, ledger.ParseReceipt)
	require.NotEmpty(t, receipt.Retirement)
	_, err := receipt.Verify(s.genesis)
	require.NoError(t, err)
}

func TestABundleHoldsTogetherThoughTheSignersChangeWhileItIsBuilt(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	transfers := []ledger.Transfer{s.pay(0, 1, 0), s.pay(0, 1, 1)}
	s.seal(transfers[0])
	s.seal(transfers[1])
	prover := s.settle().newRequest(new(front.Request)).prover(s.now(), "")
	var bundle ledger.Bundle
	for i, transfer := range transfers {
		part, err := prover.BundleOf([]*history.Entry{{Transfer: transfer, Place: chain.At(uint64(i+1), 0)}}, false)
		require.NoError(t, err)
		bundle.Blocks, bundle.Switches = append(bundle.Blocks, part.Blocks...), part.Switches
		s.amend(s.signers.Replacing(1))
	}
	blocks, err := ledger.NewVerifier(s.genesis).Bundle(&bundle)
	require.NoError(t, err)
	require.Len(t, blocks, 2)
}
