package tenure_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestACertificateFromAnotherHistoryNeitherStopsASignerNorLosesItsVotes(t *testing.T) {
	signers := ledgertest.NewSigners(0, 1, 1, 1, 1)
	genesis := signers.Genesis()
	tip, chainID := genesis.Tip(), genesis.ChainID()
	machine := tenure.New(tip.Time(), tenure.Config{
		Self: signers.Set.Signers[0].Key, Role: tenure.Signer, Timing: tenure.DefaultTiming, Tip: tip,
		Crypto: tenure.Keys{ChainID: chainID, Node: signers.Keys[0], Secret: signers.Secrets[0]},
	})
	step := func(event tenure.Event) []tenure.Effect {
		out := machine.Step(tip.Time(), event)
		require.False(t, out.Save != nil && out.Save.Lost, "it took a forged signature for one that it forgot")
		return out.Effects
	}

	foreign, real := signers.Next(tip).Head, signers.Next(tip).Head
	foreign.Parent = ledger.Hash{1}
	forged := tenure.Received{From: ledger.Key{9}, Message: &tenure.Status{Tip: new(signers.Sign(chainID, foreign)).Anchor()}}
	step(forged)
	// The real signatures come while it is fetching the forged block.
	signing := ledger.Signing(1, real.Hash())
	for i := 1; i < 4; i++ {
		step(tenure.Received{From: signers.Set.Signers[i].Key, Message: &tenure.Vote{Statement: signing, Signature: signers.Secrets[i].Vote(chainID, signing)}})
	}
	step(tenure.Checked{Head: foreign})
	step(forged)
	require.Contains(t, step(tenure.Checked{Head: real, Valid: true}),
		tenure.Commit{Height: 1, Hash: real.Hash(), Certificate: signers.Certify(chainID, signing, 1, 2, 3)})
}
