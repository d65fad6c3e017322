package catchup

import (
	"context"
	"errors"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Only a turn's first block carries its mandate, and a turn can last for months. So a node that has skipped old heads may lack
// the mandate at its snapshot. It fetches that alone: a mandate proves itself, and the snapshot's head names its turn and epoch.

// searchHeads is how many heads each step of the search for a mandate asks for.
const searchHeads = 64

var errNoMandate = errors.New("no peer has shown the mandate of the turn in which that snapshot was made")

// addMandate gives the chain the mandate of its last head, which is in the same turn and epoch as the head that it skipped to.
func (s *Syncer) addMandate(ctx context.Context) error {
	search := &mandateSearch{Syncer: s, head: &s.chain.LastHead().Head, signers: s.ahead.signers}
	if search.askTips(ctx); search.found == nil {
		search.bisect(ctx, s.chain.EpochBegan(s.ahead.from), s.ahead.from)
	}
	if search.found == nil {
		return errNoMandate
	}
	return fromChain(s.chain.AddMandate(search.found))
}

type mandateSearch struct {
	*Syncer
	head    *ledger.Head
	signers *ledger.SignerSet // of the head

	found *ledger.Mandate
	giver ledger.Key // of the last heads
}

// consider takes a mandate if it is the one, and returns errLacking if it is of another turn.
func (m *mandateSearch) consider(mandate *ledger.Mandate) error {
	if mandate == nil || mandate.Turn != m.head.Turn || mandate.Epoch != m.head.Epoch.Number {
		return errLacking
	}
	if err := mandate.Verify(m.genesis.ChainID(), m.head.Epoch.Number, m.signers); err != nil || mandate.Producer().Key != m.head.Producer {
		return errLie
	}
	m.found = mandate
	return nil
}

// askTips is enough while the turn lasts, even if no node in reach has its first head.
func (m *mandateSearch) askTips(ctx context.Context) {
	_ = m.ask(ctx, question{ // the caller looks at what was found
		request: request{kind: kindMandate, height: m.head.Height}, // a bucket has its snapshots' mandates
		take: func(a answer) error {
			mandate := new(ledger.Mandate)
			if err := codec.Decode(a.reply, mandate); err != nil {
				return lie(err)
			}
			return m.consider(mandate)
		},
	})
}

// bisect looks for the turn's first head below one that is in the turn. It serves once the turn has ended, and with buckets and
// earlier releases, which have only heads. It goes back by doubling steps first, since few nodes keep the oldest heads.
func (m *mandateSearch) bisect(ctx context.Context, epochFrom, inTurn uint64) {
	low, high := epochFrom, inTurn // the first head is neither below low nor above high
	for step := uint64(searchHeads - 1); m.found == nil && low <= high && ctx.Err() == nil; step *= 2 {
		step = min(step, max((high-low)/2, min(high-low, searchHeads-1)))
		if from := high - step; m.isInTurn(ctx, from) {
			high = from - 1
		} else {
			low = from + 1
		}
	}
}

// isInTurn reports whether the head at a height is shown to be in the turn, and looks for the mandate in it and the next few.
func (m *mandateSearch) isInTurn(ctx context.Context, height uint64) (isIn bool) {
	_ = m.ask(ctx, question{ // heads that nobody has are taken to be older than the turn
		request: request{kind: kindHeads, height: height, number: searchHeads},
		bytes:   searchHeads * usualHeadBytes,
		hint:    m.giver,
		take: func(a answer) error {
			var heads signedList
			if codec.Decode(a.reply, &heads) != nil || len(heads) == 0 || heads[0].Height != height {
				return errLie
			}
			for i := range heads {
				if err := m.consider(heads[i].Mandate); !errors.Is(err, errLacking) {
					return err
				}
			}
			first := &heads[0]
			// Without the check of the extras, a liar could leave the mandate out.
			if first.Epoch != m.head.Epoch || first.Extras != first.HashExtras() {
				return errLie
			}
			if err := m.signers.Verify(m.genesis.ChainID(), ledger.Signing(height, first.Hash()), first.Certificate); err != nil {
				return lie(err)
			}
			isIn, m.giver = first.Turn == m.head.Turn, a.from
			return nil
		},
	})
	return isIn
}
