package gateway

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

var firstPurse, secondPurse = ledgertest.NewPurse(0, 0), ledgertest.NewPurse(0, 1)

func newMarket(t *testing.T) (*site, ledgertest.Market) {
	s := newWorld(t, func(g *ledger.Genesis) { g.Settings.RuleVersion, g.Settings.Reserve = ledger.NewestRuleVersion, 10 }).open()
	return s, ledgertest.Market{ChainID: s.genesis.ChainID(), Currencies: s.genesis.Settings.Currencies(), Read: func(key ledger.Key) (ledger.Account, uint64) {
		account, height := s.world.chain.Account(key)
		return account, height + 1
	}}
}

func (s *site) verdicts(transfers ...ledger.Transfer) (verdicts []string) {
	var batch api.BatchRequest
	for _, t := range transfers {
		batch.Transfers = append(batch.Transfers, hex.EncodeToString(t))
	}
	for _, r := range as[api.BatchReply](s.post("/v1/transfers/batch", batch)).Results {
		verdicts = append(verdicts, r.Status+r.Code)
	}
	return verdicts
}

func TestEachRefusalOfAPocketsTransferSaysWhatToDo(t *testing.T) {
	s, m := newMarket(t)
	refusal := func(transfer ledger.Transfer) []any {
		problem := as[api.BatchReply](s.post("/v1/transfers/batch", api.BatchRequest{Transfers: []string{hex.EncodeToString(transfer)}})).Results[0]
		require.True(t, problem.Retryable())
		return []any{problem.Code, int(problem.Needed)}
	}
	paying := func(fee uint64) ledgertest.Edit { return func(p *ledger.Payment) { p.Fee = fee } }
	require.Equal(t, []any{api.CodeFeeTooLow, 22}, refusal(m.Hold(firstPurse, 100, 2, paying(2))))
	hold := m.Hold(firstPurse, 100, 2)
	s.seal(hold)
	for range 8 { // the margin
		s.seal()
	}
	require.Equal(t, []any{api.CodeFeeTooLow, 2}, refusal(m.Hold(firstPurse, 100, 2, paying(1))))
	require.Equal(t, []any{api.CodeFeeTooHigh, 1}, refusal(m.Take(firstPurse, 5, paying(2))))
	require.Equal(t, []any{api.CodeNotDue, 0}, refusal(m.Return(firstPurse)))
	s.seal()
	require.Equal(t, []any{api.CodeNotOpen, 0}, refusal(m.Take(firstPurse, 5)))
	require.Equal(t, []any{api.CodePocketDue, 0}, refusal(m.Hold(firstPurse, 1, 2)))
	refund := m.Return(firstPurse)
	require.Equal(t, []string{api.Pending}, s.verdicts(refund))

	for _, query := range []string{"", "?proof=true"} {
		require.EqualValues(t, 10, as[api.Account](s.get("/v1/accounts/"+firstPurse.Address().Address()+query)).Deadline)
	}
	held, returned := as[api.Transfer](s.about(hold, "")), as[api.Transfer](s.about(refund, ""))
	require.Equal(t, []any{"hold", firstPurse.String(), uint32(2), false}, []any{held.Kind, held.Pocket, held.HoldSeconds, held.Refund})
	require.Equal(t, []any{"return", true}, []any{returned.Kind, returned.Refund})
}

func TestALegIsTakenOnlyBesideItsPartnerAndNeverRefusedOnceItIs(t *testing.T) {
	s, m := newMarket(t)
	s.seal(m.Hold(firstPurse, 100, 60))
	s.seal(m.Hold(secondPurse, 100, 60))
	pair := m.Exchange(m.Leg(firstPurse, 5), m.Leg(secondPurse, 6))
	require.Equal(t, []string{api.CodeMalformed}, s.verdicts(pair[0]))
	require.Equal(t, []string{api.CodeMalformed, api.CodeMalformed}, s.verdicts(pair[1], pair[0]))
	require.Equal(t, []string{api.CodeMalformed, api.Pending, api.CodeMalformed}, s.verdicts(pair[0], s.pay(5, 6, 0), pair[1]))

	straddling := append(slices.Repeat([]ledger.Transfer{s.pay(5, 6, 0)}, pieceTransfers-1), pair...)
	require.Equal(t, slices.Repeat([]string{api.Pending}, len(straddling)), s.verdicts(straddling...))
	require.Equal(t, []string{api.Pending}, s.verdicts(pair[1]))
	s.seal(pair...)
	require.Equal(t, []string{api.Confirmed}, s.verdicts(pair[1]))
	forged := slices.Clone(pair[1])
	forged[len(forged)-40]++
	require.Equal(t, []string{api.Confirmed, api.CodeBadSignature}, s.verdicts(pair[0], forged))
}
