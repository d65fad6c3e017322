package audit

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"go/build"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func TestAnHonestNetworkPassesEveryCheck(t *testing.T) {
	report, err := Run(t.Context(), newWorld(t, plot{}).config())
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	for _, check := range checks {
		require.Positive(t, report.Checked[check], check)
	}
	require.EqualValues(t, []uint64{6, 6, 4}, []uint64{report.Height, report.LastConfirmedHeight, report.FinalHeight})
	require.Len(t, report.Unchecked, 1)
	require.Contains(t, report.Unchecked[0], "blocks 5 to 6 become final")
}

func after(doctor func(*world)) plot { return plot{after: doctor} }

// inBlock puts one more transfer into block 5.
func inBlock(transfer func(*world) ledger.Transfer) plot {
	return plot{block: func(w *world, b *ledger.Block) { b.Transfers = append(b.Transfers, transfer(w)) }}
}

// marked has block 5 bring the mark of a base block that anchors block 2, as edit leaves it.
func marked(edit func(*ledger.Mark), voters ...int) plot {
	return plot{block: func(w *world, b *ledger.Block) {
		w.fork = []ledger.Hash{w.genesis.Base.Header.Hash()}
		w.mine(w.anchor(2).Op())
		mark := ledger.Mark{BaseHeight: 1, BaseHash: w.fork[1], Anchored: 2}
		edit(&mark)
		w.setOf(b.Height).SetMark(w.chainID, &b.Head, mark, voters...)
	}}
}

func TestATrueMarkPassesThoughAReorgDroppedItsBaseBlock(t *testing.T) {
	report, err := Run(t.Context(), newWorld(t, marked(func(*ledger.Mark) {})).config())
	require.NoError(t, err)
	require.Empty(t, report.Violations)
}

func (w *world) recertify(height uint64, voters ...int) {
	w.served[1][height] = describe(w.blocks[height], w.certify(height, w.blocks[height].Hash(), voters...))
}

func (w *world) rival(height uint64) *ledger.Block {
	rival := *w.blocks[height]
	rival.TimeMillis++
	return &rival
}

func (w *world) doubleSignature(signer int) api.Evidence {
	one, other := ledger.Signing(2, ledger.Hash{1}), ledger.Signing(2, ledger.Hash{2})
	first, second := w.sets[0].Secrets[signer].Vote(w.chainID, one), w.sets[0].Secrets[signer].Vote(w.chainID, other)
	return api.Evidence{Raw: hex.EncodeToString(codec.Encode(&ledger.Evidence{
		Author: w.sets[0].Set.Signers[signer].Key, Statement: one, Signature: first[:], OtherHash: other.Hash, OtherSignature: second[:],
	}))}
}

func rivalEvidence(height uint64, hash ledger.Hash, certificate ledger.Certificate) api.Evidence {
	return api.Evidence{Kind: "rival", Raw: hex.EncodeToString(codec.Encode(&ledger.Anchor{Height: height, Hash: hash, Certificate: certificate}))}
}

var doctored = []struct {
	name   string
	check  Check
	detail string
	plot   plot
}{
	{"69% of weight, though most heads", CheckCertificate, "69 of 100", after(func(w *world) { w.recertify(2, 0, 2, 3, 4) })},
	{"a certificate that names a signer who did not vote", CheckCertificate, "not that of the signers", after(func(w *world) {
		certificate := w.certify(2, w.blocks[2].Hash(), 0, 1)
		certificate.Signers.Set(2)
		w.served[0][2] = describe(w.blocks[2], certificate)
	})},
	{"retired signers' certificate", CheckCertificate, "for block 4", after(func(w *world) {
		w.served[0][4] = describe(w.blocks[4], w.sets[0].Sign(w.chainID, w.blocks[4].Head).Certificate)
	})},
	{"a switch without approval", CheckCertificate, "the switch in block 5", plot{block: func(w *world, b *ledger.Block) {
		w.sets[0].SwitchTo(w.chainID, &b.Head, &ledger.SignerSet{Generation: 2, Signers: w.sets[1].Set.Signers})
	}}},
	{"gateways with two certified blocks", CheckOneCertificate, "at height 6", after(func(w *world) {
		w.served[1][6] = describe(w.rival(6), w.certify(6, w.rival(6).Hash()))
	})},
	{"a second certificate in an anchor", CheckOneCertificate, "base block 8", after(func(w *world) {
		w.mine((&ledger.Anchor{Height: 5, Hash: ledger.Hash{1}, Certificate: w.certify(5, ledger.Hash{1})}).Op())
	})},
	{"a second certificate among the evidence", CheckOneCertificate, "at height 5", after(func(w *world) {
		w.evidence = append(w.evidence, rivalEvidence(5, ledger.Hash{1}, w.certify(5, ledger.Hash{1})))
	})},
	{"two certificates among the evidence, above the chain", CheckOneCertificate, "at height 9", after(func(w *world) {
		for _, hash := range []ledger.Hash{{1}, {2}} {
			w.evidence = append(w.evidence, rivalEvidence(9, hash, w.certify(9, hash)))
		}
	})},
	{"two votes at one height", CheckOneSignature, "signed both", after(func(w *world) {
		w.lab.Signatures = append(w.lab.Signatures, Signature{"signer-0", 7, ledger.Hash{1}}, Signature{"signer-0", 7, ledger.Hash{2}})
	})},
	{"a vote for a block that lost", CheckOneSignature, "where the chain has", after(func(w *world) { w.lab.Signatures[1].Hash[0]++ })},
	{"evidence against an honest signer", CheckOneSignature, "holds proof", after(func(w *world) { w.evidence = append(w.evidence, w.doubleSignature(1)) })},

	{"a lost transfer", CheckSaved, "not in the chain", after(func(w *world) {
		w.toldOf(history.OpTransfer, w.pay(9, dev(1), 1, 0), w.saved(api.Confirmed, 6, 0))
	})},
	{"both rivals confirmed", CheckSaved, "not in the chain", after(func(w *world) {
		w.toldOf(history.OpTransfer, w.pay(0, dev(2), 10, 5), w.saved(api.Confirmed, 6, 0))
	})},
	{"junk confirmed", CheckSaved, "not in the chain", after(func(w *world) {
		w.toldOf(history.OpJunk, w.pay(500, dev(2), 10, 0), w.saved(api.Confirmed, 6, 0))
	})},
	{"a transfer that moved", CheckSaved, "but it is in block 2", after(func(w *world) {
		w.toldOf(history.OpTransfer, w.blocks[2].Transfers[1], w.saved(api.Confirmed, 3, 0))
	})},
	{"a lost block", CheckSaved, "chains end at 5", after(func(w *world) { w.served[0], w.served[1] = w.served[0][:6], w.served[1][:6] })},
	{"rejected, and confirmed after all", CheckRejected, "it is in block 2", after(func(w *world) {
		w.toldOf(history.OpTransfer, w.blocks[2].Transfers[1], history.Answer{Code: api.CodeNonceUsed})
	})},
	{"rejected, though still possible", CheckRejected, "can still be confirmed", after(func(w *world) {
		w.toldOf(history.OpTransfer, w.pay(9, dev(1), 1, 0), history.Answer{Status: api.Rejected})
	})},

	{"a transfer twice", CheckOrder, "again in block 5", inBlock(func(w *world) ledger.Transfer { return w.blocks[1].Transfers[1] })},
	{"a nonce twice", CheckOrder, "has nonce 4", inBlock(func(w *world) ledger.Transfer { return w.pay(0, dev(3), 1, 4) })},
	{"a nonce skipped", CheckOrder, "has nonce 1", inBlock(func(w *world) ledger.Transfer { return w.pay(9, dev(3), 1, 1) })},
	{"an overdraft by the fee", CheckReplay, "overdraws", inBlock(func(w *world) ledger.Transfer { return w.pay(9, dev(3), balance, 0) })},
	{"an overdraft by overflow", CheckReplay, "overdraws", inBlock(func(w *world) ledger.Transfer { return w.pay(9, dev(3), 1<<64-1, 0) })},
	{"too low a fee", CheckReplay, "least fee", inBlock(func(w *world) ledger.Transfer {
		return ledger.Payment{To: dev(3), Amount: 1}.Sign(w.chainID, ledger.DevKey(9))
	})},
	{"a spent reserve", CheckReplay, "leaves its sender", inBlock(func(w *world) ledger.Transfer { return w.pay(9, dev(3), balance-fee-reserve+1, 0) })},
	{"an account opened with dust", CheckReplay, "opens an account", inBlock(func(w *world) ledger.Transfer { return w.pay(9, dev(999), reserve-1, 0) })},
	{"a mark with too few votes", CheckCertificate, "the mark in block 5", marked(func(*ledger.Mark) {}, 0, 1)},
	{"a mark with no certificate", CheckCertificate, "another mark", plot{block: func(_ *world, b *ledger.Block) { b.Mark.BaseHeight++ }}},
	{"a mark of no base block", CheckDepth, "never had", marked(func(m *ledger.Mark) { m.BaseHash[0]++ })},
	{"a mark that is final too soon", CheckDepth, "its base block gives 2 and 0", marked(func(m *ledger.Mark) { m.Final = 2 })},
	{"a header of another epoch", CheckCertificate, "another epoch", plot{block: func(_ *world, b *ledger.Block) { b.Epoch.RuleVersion++ }}},
	{"settings that nobody approved", CheckCertificate, "other settings", plot{block: func(_ *world, b *ledger.Block) { b.NextSettings[0]++ }}},
	{"a low fee refused for good", CheckRejected, "can still be confirmed", after(func(w *world) {
		w.toldOf(history.OpTransfer, ledger.Payment{To: dev(3), Amount: 1}.Sign(w.chainID, ledger.DevKey(9)), history.Answer{Code: api.CodeFeeTooLow})
	})},
	{"a forged transfer", CheckReplay, "did not sign", inBlock(func(w *world) ledger.Transfer {
		return ledger.Payment{To: dev(3), Amount: 1, Fee: fee}.Sign(ledger.Hash{}, ledger.DevKey(9))
	})},
	{"an expired transfer", CheckReplay, "expired", inBlock(func(w *world) ledger.Transfer {
		return ledger.Payment{To: dev(3), Amount: 1, Fee: fee, ValidUntil: 4}.Sign(w.chainID, ledger.DevKey(9))
	})},
	{"a wrong state root", CheckReplay, "block 5 has the state root", plot{block: func(_ *world, b *ledger.Block) { b.StateRoot[0]++ }}},
	{"more money than the supply", CheckSupply, "add up to 20000", plot{genesis: func(g *ledger.Genesis) { g.Opening.Supply-- }}},
	{"a wrong balance read", CheckBalance, "at height 3", after(func(w *world) { w.find(history.OpRead, "", 3).Tries[0].Balance++ })},
	{"a wrong balance now", CheckBalance, "http://", after(func(w *world) { w.balances = func(a *api.Account) { a.Nonce++ } })},

	{"gateways that disagree", CheckPrefix, "as block 6", after(func(w *world) {
		w.served[1][6] = describe(w.rival(6), w.certify(6, w.rival(6).Hash(), 0))
	})},
	{"transfers that are not the header's", CheckPrefix, "not those of its header", after(func(w *world) { w.served[0][2].Transfers = nil })},
	{"a signer on another chain", CheckPrefix, "signer-0", after(func(w *world) { w.lab.Tips[0].Hash[0]++ })},
	{"a status from another chain", CheckPrefix, "was shown as", after(func(w *world) { w.toldStatus("", 7, 4, 4).Tries[0].Hash = w.rival(6).Hash().String() })},
	{"an older balance", CheckFresh, "height of at most 5", after(func(w *world) { w.toldBalance("wallet", 5) })},
	{"pending after confirmed", CheckFresh, "height of at most 5", after(func(w *world) {
		w.toldOf(history.OpResend, w.blocks[6].Transfers[0], history.Answer{Status: api.Pending})
	})},
	{"an old balance with no token", CheckRecent, "height of at most 5", after(func(w *world) { w.toldBalance("", 5) })},
	{"an old balance for a token", CheckRecent, "height of at most 5", after(func(w *world) { w.toldBalance("new", 5).Tries[0].SentUs += 2_500_000 })},
	{"a payment that is denied to its receiver", CheckRecent, "height of at most 5", after(func(w *world) {
		w.toldOf(history.OpLookup, w.blocks[6].Transfers[0], history.Answer{Code: api.CodeNotFound}).Client = "new"
	})},
	{"an older base tip", CheckFresh, "base work", after(func(w *world) { w.toldStatus("new", 4, 4, 0); w.toldStatus("new", 3, 4, 0) })},
	{"a gateway that answers before catching up", CheckFresh, "gateway 99", after(func(w *world) {
		w.toldStatus("", 7, 4, 4).Tries[0].Via = 99
		old := &w.toldStatus("", 7, 4, 4).Tries[0]
		old.Via, old.Height, old.Hash = 99, 5, w.blocks[5].Hash().String()
	})},
	{"a balance older than an event", CheckFresh, "client subscriber", after(func(w *world) { w.toldBalance("subscriber", 5) })},
	{"a resumed stream that takes final back", CheckFinalKept, "the stream of subscriber", after(func(w *world) {
		earlier := w.saved("", 2, 7)
		w.records = append(w.records, &history.Record{Op: history.OpEvent, DueUs: 1e6, Client: "subscriber", Kind: api.EventFinal, Event: &earlier})
	})},
	{"a wait that misses a rejection", CheckRejected, "ended in not_found", after(func(w *world) {
		loser := w.pay(0, dev(3), 1, 0)
		wait := w.toldOf(history.OpLookup, loser, history.Answer{Code: api.CodeNotFound})
		wait.WaitMs, wait.Tries[0].AtUs = 1, wait.Tries[0].SentUs+1000
		w.toldOf(history.OpTransfer, loser, history.Answer{Status: api.Rejected}).Tries[0].Via = wait.Tries[0].Via
	})},
	{"a skipped event", CheckStream, "in block 3", after(func(w *world) { w.find(history.OpEvent, api.EventTransfer, 3).Kind = api.EventTenure })},

	{"a producer with no mandate", CheckMandate, "has no mandate", plot{block: func(_ *world, b *ledger.Block) { b.Producer = dev(1) }}},
	{"a mandate of half the weight", CheckMandate, "2 of 4", plot{block: func(w *world, b *ledger.Block) { w.mandate(b, w.genesis.Ranking, 0, 1) }}},
	{"a ranking that sortition did not give", CheckMandate, "sortition", plot{block: func(w *world, b *ledger.Block) {
		w.mandate(b, append(slices.Clone(w.genesis.Ranking), ledger.Producer{Key: dev(1)}))
	}}},
	{"a mandate with invented work", CheckMandate, "claims the work", plot{block: func(w *world, b *ledger.Block) {
		b.Turn.Work = ledger.WorkOf(999)
		w.mandate(b, w.genesis.Ranking)
	}}},
	{"a mandate of an invented base block", CheckMandate, "never had", plot{block: func(w *world, b *ledger.Block) {
		b.Turn.Base = ledger.Hash{0xff}
		w.mandate(b, w.genesis.Ranking)
	}}},

	{"final at depth 5", CheckDepth, "only those up to 2 had", after(func(w *world) { w.toldStatus("", 6, 4, 4) })},
	{"final at depth 5, by its own account", CheckDepth, "at depth 5", after(func(w *world) {
		w.toldOf(history.OpLookup, w.blocks[4].Transfers[0], w.saved(api.Final, 4, 5))
	})},
	{"the first block shown as final at depth 0", CheckDepth, "at depth 0", after(func(w *world) { w.toldBlock(w.saved(api.Final, 1, 0)) })},
	{"the genesis shown as anchored", CheckDepth, "anchored at depth 0", after(func(w *world) {
		w.toldBlock(w.saved(api.Anchored, 0, 0))
	})},
	{"anchored by too little weight", CheckDepth, "called anchored", after(func(w *world) {
		anchor := w.anchor(5)
		anchor.Certificate = w.certify(5, anchor.Hash, 0, 1)
		w.mine(anchor.Op())
		w.toldStatus("", 8, 5, 4)
	})},
	{"anchored past a switch that is not", CheckDepth, "called anchored", after(func(w *world) {
		w.remine(2, w.anchor(4).Op())
		w.toldStatus("", 2, 4, 0)
	})},
	{"anchored past a switch of settings alone", CheckDepth, "called anchored", plot{block: func(w *world, b *ledger.Block) {
		b.SetSwitch(w.sets[1].Approve(w.chainID, 2, nil, &w.genesis.Settings))
	}, after: func(w *world) {
		w.mine(w.anchor(6).Op())
		w.toldStatus("", 8, 6, 4)
	}}},
	{"final, then anchored", CheckFinalKept, "final height of at most 3", after(func(w *world) {
		w.toldOf(history.OpLookup, w.blocks[4].Transfers[0], w.saved(api.Anchored, 4, 5))
	})},
	{"final with no anchor", CheckFinalKept, "block 6 was called final", after(func(w *world) {
		w.toldOf(history.OpTransfer, w.blocks[6].Transfers[0], w.saved(api.Final, 6, 0))
	})},
	{"a final event that the status denies", CheckFinalKept, "same gateway", after(func(w *world) {
		w.find(history.OpEvent, api.EventFinal, 4).Tries = w.toldStatus("", 6, 4, 2).Tries
	})},
	{"a reorg past a final anchor", CheckFinalKept, "dropped its anchor", after(func(w *world) { w.remine(2, w.anchor(3).Op(), w.anchor(4).Op()) })},
}

func TestEachBrokenPromiseIsFound(t *testing.T) {
	for _, test := range doctored {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			report, err := Run(t.Context(), newWorld(t, test.plot).config())
			require.NoError(t, err)
			require.Error(t, report.Err())
			found := slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Check == test.check && strings.Contains(v.Detail, test.detail) })
			require.True(t, found, "%v", report.Violations)
		})
	}
}

func TestWhatIsAllowedIsNotAViolation(t *testing.T) {
	for name, allow := range map[string]func(*world){
		"exactly 70%, in another certificate than the other gateway's":     func(w *world) { w.recertify(2, 0, 1, 2) },
		"a gateway that is behind":                                         func(w *world) { w.served[0] = w.served[0][:3] },
		"an older answer to a request that was already under way":          func(w *world) { w.toldBalance("wallet", 1).Tries[0].SentUs = 1 },
		"an answer to a token that lacks what another has just been shown": func(w *world) { w.toldBalance("new", 5).Tries[0].SentUs = 2_500_000 },
		"the genesis, shown as final to a subscriber that came before the first block": func(w *world) {
			w.toldBlock(w.saved(api.Final, 0, 0))
		},
		"a reorg that drops an anchor that is not final": func(w *world) {
			w.mine(w.anchor(6).Op())
			w.toldStatus("wallet", 8, 6, 4)
			w.fork = w.fork[:8]
			w.mine()
			w.mine()
			w.toldStatus("wallet", 9, 4, 4)
		},
		"a rival anchored with retired keys": func(w *world) {
			w.mine((&ledger.Anchor{Height: 5, Hash: ledger.Hash{1}, Certificate: w.sets[0].Certify(w.chainID, ledger.Signing(5, ledger.Hash{1}))}).Op())
		},
		"evidence of a rival by retired keys, or of the chain's own block": func(w *world) {
			retired := w.sets[0].Certify(w.chainID, ledger.Signing(5, ledger.Hash{1}))
			w.evidence = []api.Evidence{rivalEvidence(5, ledger.Hash{1}, retired), rivalEvidence(5, w.blocks[5].Hash(), w.anchor(5).Certificate)}
		},
		"the lab's own liar": func(w *world) {
			w.lab.Liars, w.evidence = []ledger.Key{w.sets[0].Set.Signers[0].Key}, []api.Evidence{w.doubleSignature(0)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report, err := Run(t.Context(), newWorld(t, after(allow)).config())
			require.NoError(t, err)
			require.Empty(t, report.Violations)
		})
	}
}

func TestANetworkThatIsNoDevnetIsReplayedFromItsOpeningBalances(t *testing.T) {
	audit := func(p plot, doctor func([]account) []account) (*Report, error) {
		p.genesis = func(g *ledger.Genesis) { g.Opening.Dev = nil }
		config := newWorld(t, p).config()
		if doctor != nil {
			config.Balances = func(_ context.Context, open func(ledger.Key, ledger.Account) error) (err error) {
				for _, a := range doctor(opened().pages[0][:accounts]) {
					err = errors.Join(err, open(a.key, ledger.Account{Balance: a.balance}))
				}
				return err
			}
		}
		return Run(t.Context(), config)
	}
	agreed := func(rows []account) []account { return rows }
	report, err := audit(plot{}, agreed)
	require.NoError(t, errors.Join(err, report.Err()))
	require.Positive(t, report.Checked[CheckSupply]*report.Checked[CheckBalance])
	var last strings.Builder
	require.NoError(t, report.WriteBalances(&last))
	require.Contains(t, last.String(), fmt.Sprintf("\n%s,%d\n", dev(1).Address(), balance+10*worldHeight))
	require.Contains(t, last.String(), fmt.Sprintf("\n%s,%d\n", ledger.NetworkAccount.Address(), 2*leastFee*worldHeight))

	report, err = audit(inBlock(func(w *world) ledger.Transfer { return w.pay(9, dev(3), balance, 0) }), agreed)
	require.NoError(t, err)
	require.ErrorContains(t, report.Err(), "overdraws")
	require.Error(t, report.WriteBalances(&last))

	for name, doctor := range map[string]func([]account) []account{
		"money moved":   func(rows []account) []account { rows[0].balance--; rows[1].balance++; return rows },
		"another order": func(rows []account) []account { slices.Reverse(rows); return rows },
		"a row missing": func(rows []account) []account { return rows[1:] },
		"a row twice":   func(rows []account) []account { return append(rows, rows[0]) },
		"no rows":       func([]account) []account { return nil },
	} {
		_, err := audit(plot{}, doctor)
		require.ErrorContains(t, err, "that the genesis was made from", name)
	}

	t.Log("Without the balances it says what it could not do, and still finds a nonce that is spent twice.")
	report, err = audit(plot{}, nil)
	require.NoError(t, errors.Join(err, report.Err()))
	require.Error(t, report.WriteBalances(&last))
	report.Print(&last)
	require.Regexp(t, `replay +\d+  in part`, last.String())
	report, err = audit(inBlock(func(w *world) ledger.Transfer { return w.pay(0, dev(3), 1, 4) }), nil)
	require.NoError(t, err)
	require.Positive(t, report.Failed[CheckOrder])
}

func TestWhatCannotBeCheckedIsSaid(t *testing.T) {
	config := newWorld(t, plot{}).config()
	config.Gateways, config.Base, config.Lab, config.Histories = append(config.Gateways, "http://127.0.0.1:1"), nil, nil, nil
	report, err := Run(t.Context(), config)
	require.NoError(t, err)
	for _, reason := range []string{"does not answer", "no base chain", "no lab's record", "no history"} {
		require.Contains(t, strings.Join(report.Unchecked, "\n"), reason)
	}
}

func TestAChainThatCannotBeReadToItsEndIsNoPass(t *testing.T) {
	w := newWorld(t, after(func(w *world) { w.served[0][3].Transfers, w.served[1][3].Transfers = nil, nil }))
	_, err := Run(t.Context(), w.config())
	require.ErrorContains(t, err, "no gateway serves a block 3")
}

// Halted gateways show only what is final, so the block that a rival contradicts may be out of sight.
func TestACertifiedRivalAboveTheChainsThatAreShownIsNoPass(t *testing.T) {
	w := newWorld(t, after(func(w *world) {
		w.evidence = append(w.evidence, rivalEvidence(9, ledger.Hash{1}, w.certify(9, ledger.Hash{1})))
	}))
	_, err := Run(t.Context(), w.config())
	require.ErrorContains(t, err, "certified rival at height 9")
}

// Liars who made a fork can refuse to be removed. All that remains is a new network, and the evidence never goes away.
func TestTheLastBalancesAreWrittenOnceAForkIsSettled(t *testing.T) {
	for _, height := range []uint64{5, 9} { // on the chain, and above it
		for _, state := range []string{"settled", "halted", "gateways differ"} {
			w := newWorld(t, after(func(w *world) {
				w.evidence = append(w.evidence, rivalEvidence(height, ledger.Hash{1}, w.certify(height, ledger.Hash{1})))
				w.halted = state == "halted"
				if state == "gateways differ" {
					w.served[1][6] = describe(w.rival(6), w.certify(6, w.rival(6).Hash()))
				}
			}))
			report, err := Run(t.Context(), w.config())
			require.Error(t, errors.Join(err, report.Err()), "the fork is still reported")
			var last strings.Builder
			if err := report.WriteBalances(&last); state != "settled" {
				require.Error(t, err, state)
				continue
			}
			require.Contains(t, last.String(), fmt.Sprintf("\n%s,%d\n", dev(1).Address(), balance+10*worldHeight))
		}
	}
}

func TestABitcoinNodeCanBeTheBaseChain(t *testing.T) {
	w := newWorld(t, plot{})
	node := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		var call struct{ Params []any }
		if user, _, _ := r.BasicAuth(); user != "user" || json.NewDecoder(r.Body).Decode(&call) != nil {
			return
		}
		tip := w.base.tip
		slices.Reverse(tip[:])
		result := tip[:]
		if len(call.Params) > 0 {
			hash := parseHash(call.Params[0].(string))
			slices.Reverse(hash[:])
			result = w.base.blocks[hash]
		}
		_, _ = fmt.Fprintf(out, `{"result":"%x","error":null}`, result)
	}))
	defer node.Close()
	config := w.config()
	config.Base = Bitcoin(strings.Replace(node.URL, "//", "//user:secret@", 1))
	report, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.EqualValues(t, 4, report.FinalHeight)
}

func TestTheStateRootIsTheDocumentedOne(t *testing.T) {
	root := newDevState(10, &ledger.DevOpening{Balance: 1000}, nil).root()
	require.Equal(t, "da98a68840a024cc13f2c456f50b2abf98ad60cfc425ca65a9152d7a646e3b26", root.String())
}

func TestTheStateRootIsTheOneThatBalanceProofsLeadTo(t *testing.T) {
	s := newDevState(3000, &ledger.DevOpening{Keyed: 5, Balance: 7}, nil)
	for i := range uint64(pageAccounts) { // past a page, and several times past the index's size
		s.credit(ledger.IdleAccount(1e6+i), 1+i)
	}
	s.seal(1)
	last := s.count - 1
	proof := ledger.AccountProof{Accounts: uint64(s.count), Position: uint64(last)}
	for i := range uint32(leafAccounts) {
		a := s.at(last/leafAccounts*leafAccounts + i)
		copy(proof.Leaf[48*i:], fmt.Sprintf("%s%s", a.key[:], codec.Encode(&ledger.DevOpening{Keyed: a.balance, Balance: a.nonce()})))
	}
	for depth := range proof.Path {
		proof.Path[depth] = s.node(depth, last/leafAccounts>>depth^1)
	}
	held, _, err := proof.Check(s.root(), ledger.IdleAccount(1e6+pageAccounts-1))
	require.NoError(t, err)
	require.EqualValues(t, pageAccounts, held)
}

func TestTheRankingFollowsTheDocument(t *testing.T) {
	a, b, c, d := ledger.Producer{Key: ledger.Key{1}}, ledger.Producer{Key: ledger.Key{2}}, ledger.Producer{Key: ledger.Key{3}}, ledger.Producer{Key: ledger.Key{4}}
	tip := &baseBlock{ranking: ledger.Ranking{d}}
	next := func(point byte, commitments ...ledger.Commitment) ledger.Ranking {
		tip = &baseBlock{parent: tip, height: tip.height + 1, seed: ledger.Hash{31: point}, commitments: commitments}
		tip.ranking = rank(tip)
		return tip.ranking
	}
	bid := func(p ledger.Producer, burn, height uint64) ledger.Commitment {
		return ledger.Commitment{Producer: p, Burn: burn, BaseHeight: height}
	}
	require.Equal(t, ledger.Ranking{a, b, d}, next(9, bid(b, 20, 1), bid(a, 10, 1)), "a owns the points 0 to 9")
	require.Equal(t, ledger.Ranking{b, a, c, d}, next(41, bid(a, 10, 2), bid(b, 20, 2), bid(c, 1e9, 2)), "c's huge burn weighs 1, so the total is 31")
	require.Equal(t, ledger.Ranking{b, c, a, d}, next(0, bid(c, 50, 2)), "a late commitment cannot win, but ranks a standby")
}

func TestTheRankingAfterASwitchIsTheOneThatSignersAskFor(t *testing.T) {
	var full ledger.Ranking
	for i := range byte(rankingLength) {
		full = append(full, ledger.Producer{Key: ledger.Key{i}})
	}
	ranked, heir := ledger.Member{Key: full[3].Key}, ledger.Member{Key: ledger.Key{9}}
	require.Equal(t, full, afterSwitch(full, ledger.Members{ranked}))
	require.Equal(t, ledger.Ranking{full[0], full[3], {Key: heir.Key}, full[1], full[2], full[4], full[5], full[6]}, afterSwitch(full, ledger.Members{ranked, heir}))
	for _, standing := range []ledger.Members{{ranked}, {heir}, {ranked, heir}, {heir, ranked}} {
		require.Equal(t, afterSwitch(full, standing), full.AfterSwitch(standing))
	}
}

func TestTheAuditSharesNoCodeWithTheNodes(t *testing.T) {
	for _, dir := range []string{".", "../history"} {
		p, err := build.ImportDir(dir, 0)
		require.NoError(t, err)
		for _, path := range p.Imports {
			require.False(t, strings.Contains(path, "quillway/internal/") && !strings.HasSuffix(path, "/lab/history"), path)
		}
	}
}

func FuzzBaseBlock(f *testing.F) {
	header := ledger.BaseHeader{}
	f.Add(append(header[:], 0))
	f.Fuzz(func(_ *testing.T, raw []byte) {
		_, _ = readCarrier(raw, ledger.BaseHash(raw[:min(len(raw), len(header))]))
	})
}

func TestWhatALabOwnsUpToIsExcusedAndNothingElse(t *testing.T) {
	audit := func(then func(*world, *Beyond)) (excused, unexcused []Violation) {
		w := newWorld(t, plot{})
		beyond := Beyond{Forged: []ledger.Hash{{1}}, Rewritten: w.base.tip, RewrittenAt: time.UnixMicro(int64(10*len(w.records) + 6))}
		w.remine(2, (&ledger.Anchor{Height: 5, Hash: ledger.Hash{1}, Certificate: w.certify(5, ledger.Hash{1})}).Op())
		w.mine()
		w.toldStatus("wallet", 8, 4, 4)
		w.toldOf(history.OpLookup, w.blocks[4].Transfers[0], w.saved(api.Final, 4, 0))
		w.mine(w.anchor(3).Op(), w.anchor(6).Op())
		for range finalDepth {
			w.mine()
		}
		then(w, &beyond)
		config := w.config()
		plain, err := Run(t.Context(), config)
		require.NoError(t, err)
		config.Beyond = beyond
		told, err := Run(t.Context(), config)
		require.NoError(t, err)
		return told.Violations, plain.Violations
	}
	excused, unexcused := audit(func(*world, *Beyond) {})
	require.Empty(t, excused)
	require.NotEmpty(t, unexcused)
	for name, then := range map[string]func(*world, *Beyond){
		"another forgery":   func(_ *world, b *Beyond) { b.Forged = []ledger.Hash{{2}} },
		"too early, before": func(_ *world, b *Beyond) { b.RewrittenAt = time.Now() },
		"too early, afterwards": func(w *world, _ *Beyond) {
			w.toldOf(history.OpLookup, w.blocks[5].Transfers[0], w.saved(api.Final, 5, 1))
		},
		"final ahead":      func(w *world, _ *Beyond) { w.toldStatus("", 9, 6, 6) },
		"final taken back": func(w *world, _ *Beyond) { w.toldStatus("", 8, 2, 2) },
	} {
		found, _ := audit(then)
		require.NotEmpty(t, found, name)
	}
}
