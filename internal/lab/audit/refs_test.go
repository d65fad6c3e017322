package audit

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func (b *bazaar) byRef(from uint64, ref byte, nonce, since uint64, edits ...func(*ledger.Payment)) ledger.Transfer {
	p := ledger.Payment{To: ledger.KeyOf(ledger.DevKey(1 - from)), Amount: 1, Fee: leastFee, Ref: ledger.Ref{ref}, Nonce: nonce, Since: since}
	for _, edit := range edits {
		edit(&p)
	}
	return p.Sign(b.ChainID, ledger.DevKey(from))
}

func (b *bazaar) confirm(transfers ...ledger.Transfer) {
	_, err := b.draft.ApplyAll(transfers)
	require.NoError(b, err)
	b.seal(transfers, b.draft.Settings())
}

func (b *bazaar) shrinkWindow(to ledger.RefWindow) {
	next := *b.draft.Settings()
	next.SetRefWindow(to)
	b.seal(nil, &next)
}

func asClose(p *ledger.Payment) { p.To, p.Amount = ledger.KeyOf(ledger.DevKey(0)), 0 }

func TestTheAuditAndTheNodesAgreeOnEveryRefAndEveryRoot(t *testing.T) {
	dice, b := rand.New(rand.NewPCG(1, 2)), newBazaar(t)
	var refused []ledger.Block
	for height := uint64(1); height < 60; height++ {
		if height%15 == 1 {
			b.shrinkWindow(ledger.RefWindow{Blocks: 1 + dice.Uint32N(6), Stubs: 1 + dice.Uint32N(12)})
			continue
		}
		var taken []ledger.Transfer
		for range dice.IntN(9) {
			from := dice.Uint64N(2)
			nonce := b.draft.Account(ledger.KeyOf(ledger.DevKey(from))).Nonce + 1
			x := b.byRef(from, byte(1+dice.IntN(20)), nonce-min(nonce, dice.Uint64N(4)), height-min(height, dice.Uint64N(7)), func(p *ledger.Payment) {
				if pick := dice.IntN(8); pick == 0 {
					p.Ref, p.Tag = ledger.Ref{}, ledger.NewTag()
				} else if pick == 1 && from == 0 {
					asClose(p)
				}
			})
			if b.draft.Apply(x) == nil {
				taken = append(taken, x)
			} else {
				bad := ledger.Block{Transfers: append(taken[:len(taken):len(taken)], x)}
				bad.Height = height
				require.NotZero(t, b.audit(bad).Failed[CheckOrder], "block %d", height)
				refused = append(refused, bad)
			}
		}
		b.seal(taken, b.draft.Settings())
	}
	report := b.audit()
	require.EqualValues(t, report.Refs.Repeated, violations(report.Failed), "only the false claims fail it: %v", report.Err())
	require.Greater(t, len(refused), 50)
	require.True(t, report.Refs.Paid > 20 && report.Refs.Closed > 0 && report.Refs.Repeated > 0, "%+v", report.Refs)
}

func TestARefThatIsPaidAgainByAFalseClaimFailsTheAudit(t *testing.T) {
	b := newBazaar(t)
	b.shrinkWindow(ledger.RefWindow{Blocks: 1})
	b.confirm(b.byRef(0, 1, 0, 0), b.byRef(1, 1, 0, 0), b.byRef(0, 2, 0, 1, asClose))
	b.confirm()
	b.confirm(b.byRef(0, 1, 2, 3))
	report := b.audit()
	require.ErrorContains(t, report.Err(), "its claim was false")
	require.Equal(t, Refs{Paid: 2, Closed: 1, Repeated: 1}, report.Refs)
}

func TestTheAuditHoldsABlockToItsDeadlinesAndACloseToTheLeastFee(t *testing.T) {
	b := newBazaar(t)
	verdict := func(edit func(*ledger.Payment)) string {
		block := ledger.Block{Transfers: []ledger.Transfer{b.byRef(0, 1, 0, 0, edit)}}
		block.Height, block.TimeMillis = 1, 5000
		return b.audit(block).Violations[0].Detail // the block has no state root, which is found last
	}
	require.Contains(t, verdict(func(p *ledger.Payment) { p.DeadlineMillis = 5000 }), "state root")
	require.Contains(t, verdict(func(p *ledger.Payment) { p.DeadlineMillis = 4999 }), "after its deadline")
	require.Contains(t, verdict(func(p *ledger.Payment) { asClose(p); p.Fee++ }), "exactly the least fee")

	b.confirm(b.byRef(0, 1, 0, 0, func(p *ledger.Payment) { p.Amount = balance - reserve - leastFee }), b.byRef(0, 2, 1, 0, asClose))
	require.NoError(t, b.audit().Err(), "a close may spend the reserve")
}

func TestARefusalForGoodNeedsAReasonThatTheChainShows(t *testing.T) {
	b := newBazaar(t)
	b.shrinkWindow(ledger.RefWindow{Blocks: 1})
	b.confirm(b.byRef(0, 1, 0, 0))
	b.confirm(b.byRef(0, 2, 1, 0))
	b.blocks[2].TimeMillis = 5000
	c := b.replayed().chain
	dueAt := func(millis uint64) func(*ledger.Payment) {
		return func(p *ledger.Payment) { p.DeadlineMillis = millis }
	}
	withTag := func(p *ledger.Payment) { p.Ref, p.Tag = ledger.Ref{}, ledger.NewTag() }
	for want, transfers := range map[bool][]ledger.Transfer{
		true:  {b.byRef(0, 2, 1, 2), b.byRef(0, 3, 0, 1), b.byRef(0, 3, 1, 0), b.byRef(0, 3, 2, 3, dueAt(5000)), b.byRef(0, 0, 2, 0, withTag)},
		false: {b.byRef(0, 3, 1, 2), b.byRef(0, 3, 2, 0), b.byRef(0, 3, 9, 9), b.byRef(0, 3, 2, 3, dueAt(5001)), b.byRef(1, 0, 0, 0, withTag), b.byRef(1, 1, 0, 0)},
	} {
		for i, raw := range transfers {
			read, err := readTransfer(b.ChainID, raw)
			require.NoError(t, err)
			require.Equal(t, want, c.isRuledOut(&read), i)
		}
	}
}

func TestTheAuditFindsEachFlawInARefsBytes(t *testing.T) {
	var vectors struct {
		ChainID              ledger.Hash `json:"chain_id"`
		Transfers, Malformed []struct{ Transfer, Why string }
	}
	data, err := os.ReadFile("../../../ledger/testdata/refs.json")
	require.NoError(t, errors.Join(err, json.Unmarshal(data, &vectors)))
	for _, v := range append(vectors.Transfers, vectors.Malformed...) {
		raw, _ := hex.DecodeString(v.Transfer)
		read, err := readTransfer(vectors.ChainID, raw)
		if err != nil {
			require.NotEmpty(t, v.Why)
			continue
		}
		_, flaw := read.flaw(refsFromVersion)
		require.Equal(t, v.Why == "", flaw == "", v.Why+flaw)
		require.True(t, flaw != "" || allSigned(vectors.ChainID, []transfer{read}))
		_, flaw = read.flaw(refsFromVersion - 1)
		require.NotEmpty(t, flaw)
	}
}
