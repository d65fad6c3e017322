package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/catchup"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestTheRulesAreSparedWhatAReplayCoversAndHearTheRestAfterwards(t *testing.T) {
	genesis := ledgertest.NewSigners(0, 1).Genesis()
	genesis.BlockIntervalMillis = uint64(ledger.QuickInterval.Milliseconds())
	mandate := &ledger.Mandate{Ranking: ledger.Ranking{{Key: ledger.Key{1}}}}
	told := func(m tenure.Message) tenure.Event { return tenure.Received{From: mandate.Producer().Key, Message: m} }
	proof := func(kind ledger.Kind, height uint64) tenure.Event {
		return told(&tenure.Proof{Statement: ledger.Statement{Kind: kind, Height: height}})
	}
	proposal := func(attempt uint32, height uint64) tenure.Event {
		p := new(tenure.Proposal)
		p.Mandate.Turn.Attempt, p.Head.Height = attempt, height
		return told(p)
	}
	replaying := func(role Role, charge catchup.Charge) *loop {
		return &loop{Node: &Node{config: Config{Role: role}}, tip: genesis.Tip(), shown: tenure.State{Mandate: mandate}, early: newEarly(), replay: charge}
	}
	going, ending := catchup.Charge{UpTo: 5, GoesOn: true}, catchup.Charge{UpTo: 5}
	for name, c := range map[string]struct {
		role   Role
		charge catchup.Charge
		event  tenure.Event
		leaves bool
	}{
		"with no replay":                {Signer, catchup.Charge{}, proof(ledger.KindSign, 2), false},
		"a certified block's proposal":  {Signer, ending, proposal(0, 5), true},
		"a later proposal":              {Signer, going, proposal(0, 6), false},
		"a new turn's proposal":         {Signer, going, proposal(1, 5), false},
		"a vote":                        {Signer, ending, told(&tenure.Vote{Statement: ledger.Signing(5, ledger.Hash{})}), true},
		"a later certificate":           {Signer, going, proof(ledger.KindLock, 6), true},
		"that, once it has caught up":   {Signer, ending, proof(ledger.KindLock, 6), false},
		"the next block's at a signer":  {Signer, going, proof(ledger.KindSign, 1), true},
		"the next block's at a gateway": {Gateway, going, proof(ledger.KindSign, 1), false},
		"a status":                      {Signer, going, told(new(tenure.Status)), false},
	} {
		l := replaying(c.role, c.charge)
		require.Equal(t, c.leaves, l.leavesToReplay(c.event), name)
		l.shown.Leading = true
		require.False(t, l.leavesToReplay(c.event), name)
	}

	l := replaying(Signer, going)
	for height := range uint64(3) {
		for _, kind := range []ledger.Kind{ledger.KindPledge, ledger.KindLock, ledger.KindSign} {
			require.True(t, l.leavesToReplay(proof(kind, 5+height)))
		}
	}
	l.tip.Height = 5
	require.Equal(t, []tenure.Event{proof(ledger.KindSign, 6), proof(ledger.KindSign, 7), proof(ledger.KindLock, 7), proof(ledger.KindPledge, 7)}, l.early.due(l.tip))
}
