package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestWhatTheProducerSendsTooEarlyIsHeardAgainOnceAndWithinBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		genesis := ledgertest.NewSigners(0, 1).Genesis()
		genesis.BlockIntervalMillis = uint64(ledger.MinBlockInterval.Milliseconds())
		at := func(height uint64) *ledger.Tip {
			tip := *genesis.Tip()
			tip.Height = height
			return &tip
		}
		mandate, e := &ledger.Mandate{Ranking: ledger.Ranking{{Key: ledger.Key{1}}}}, newEarly()
		messages := func(from ledger.Key, height uint64) []tenure.Event {
			proposal := new(tenure.Proposal)
			proposal.Head.Height = height
			return []tenure.Event{
				tenure.Received{From: from, Message: proposal},
				tenure.Received{From: from, Message: &tenure.Proof{Statement: ledger.Signing(height, ledger.Hash{})}},
			}
		}
		producer, horizon := mandate.Producer().Key, tenure.Horizon(at(0))
		for height := range 10 * earlyHeights {
			for _, event := range append(messages(producer, height), messages(ledger.Key{2}, height)...) {
				e.note(event, at(0), mandate, false)
			}
		}
		require.Len(t, e.proposals, int(earlyHeights))
		require.Len(t, e.certificates, int(earlyHeights))
		require.Empty(t, e.due(at(0)))
		require.Equal(t, []tenure.Event{messages(producer, horizon+1)[0], messages(producer, ledger.MaxWindow+1)[1]}, e.due(at(1)))
		require.Empty(t, e.due(at(1)))
		time.Sleep(relay.EarlyLimit)
		require.Empty(t, e.due(at(2)), "the relay has dropped that block's chunks")
	})
}

func TestAVoteHasAHintOnlyOnceNoEarlierReleaseCanBeListening(t *testing.T) {
	signers := ledgertest.NewSigners(0, 1)
	vote := &tenure.Vote{Signature: signers.Secrets[0].Vote(ledger.Hash{}, ledger.Statement{})}
	require.Same(t, vote, withHint(vote, signers.Founding(ledger.HeightWindow.Since()-1).Tip()))
	require.Equal(t, &tenure.Vote{Signature: vote.Signature, Hint: vote.Signature.Hint()}, withHint(vote, signers.Genesis().Tip()))
}
