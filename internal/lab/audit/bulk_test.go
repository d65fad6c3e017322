package audit

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// The two share no code. A lying producer then changes what became of one row, or leaves one out.
func TestTheAuditAndTheNodesAgreeOnEveryRowOfABulkTransfer(t *testing.T) {
	dice, b := rand.New(rand.NewPCG(3, 4)), newBazaar(t)
	owner := ledger.DevPesos(0)
	for height := uint64(1); height < 30; height++ {
		from := []ledger.Key{ledger.KeyOf(ledger.DevKey(0)), owner.Address()}[height%2]
		sender, rows := b.draft.Account(from), make([]ledger.Row, 1+dice.IntN(12))
		for i := range rows {
			receivers := []ledger.Key{ledger.KeyOf(ledger.DevKey(dice.Uint64N(9))), ledger.DevPesos(dice.Uint64N(9)).Address(), from, purses[height%2].Pocket.Address()}
			amounts := []uint64{0, 1, reserve, sender.Balance / 20, sender.Balance}
			rows[i] = ledger.Row{To: receivers[dice.IntN(len(receivers))], Amount: amounts[dice.IntN(len(amounts))], Memo: []byte("wages")[:i%6], Ref: ledger.Ref{byte(dice.IntN(40) * dice.IntN(2))}}
		}
		rows = append(rows, ledger.Row{To: from, Amount: 1})
		p, err := ledger.Payment{Fee: leastFee + height%3, Nonce: sender.Nonce, Since: height - 1, Ref: ledger.NewUnnamedRef(), DeadlineMillis: height % 4 << 40}.InBulk(b.ChainID, from, rows)
		require.NoError(t, err)
		signed := p.Sign(b.ChainID, ledger.DevKey(0))
		if from == owner.Address() {
			signed, err = owner.Sign(b.ChainID, p)
			require.NoError(t, err)
		}
		require.NoError(t, b.draft.Apply(signed))
		placed := b.draft.Placed([]ledger.Transfer{signed})

		lie, outcome, row := slices.Clone(placed[0]), ledger.Outcome{Number: sender.Nonce + 1}, dice.IntN(len(rows))
		for i := range rows {
			if (placed[1+i].Kind() == ledger.Pay) != (i == row) {
				outcome.SetPaid(i)
			}
		}
		lie.SetOutcome(&outcome)
		for _, transfers := range [][]ledger.Transfer{ledger.WithRows([]ledger.Transfer{lie}), placed[:len(placed)-1], placed[1:]} {
			bad := ledger.Block{Transfers: transfers}
			bad.Height = height
			isOfATransfer := func(v Violation) bool { return strings.HasPrefix(v.Detail, "transfer ") } // the block also has no state root
			require.True(t, slices.ContainsFunc(b.audit(bad).Violations, isOfATransfer), "block %d, row %d", height, row)
		}
		b.seal(placed, b.draft.Settings())
	}
	report := b.audit()
	require.NoError(t, report.Err())
	require.True(t, report.InBulk > 50 && report.InBulk == report.Kinds[ledger.Pay] && report.Kinds[ledger.Skipped] > 50, "%v", report.Kinds)
}

func TestTheAuditAndTheNodesAgreeOnWhenAPartFollowsItsLead(t *testing.T) {
	b, from := newBazaar(t), ledger.KeyOf(ledger.DevKey(0))
	settings := *b.draft.Settings()
	settings.SetRefWindow(ledger.RefWindow{Blocks: 2})
	b.seal(nil, &settings)
	rows := make([][]ledger.Row, 5)
	for i := range rows {
		rows[i] = []ledger.Row{{To: ledger.KeyOf(ledger.DevKey(1)), Amount: 1, Ref: ledger.NamedRef(from, strconv.Itoa(i))}}
	}
	payout, err := ledger.NewPayout(b.ChainID, from, ledger.Policy{}, ledger.Payment{Fee: leastFee, Since: 1}, rows)
	require.NoError(t, errors.Join(err, payout.Sign(ledger.DevKey(0))))
	parts, err := payout.Finish()
	require.NoError(t, err)

	isRefused := func(part ledger.Transfer) {
		require.Error(t, b.draft.Apply(part))
		lie, outcome := slices.Clone(part), ledger.Outcome{Number: b.draft.Account(from).Nonce + 1}
		outcome.SetPaid(0)
		lie.SetOutcome(&outcome)
		bad := ledger.Block{Transfers: ledger.WithRows([]ledger.Transfer{lie})}
		bad.Height = b.draft.Height()
		require.True(t, slices.ContainsFunc(b.audit(bad).Violations, func(v Violation) bool { return strings.Contains(v.Detail, "later part of a payout") }))
	}
	isRefused(parts[4])
	for _, block := range [][]ledger.Transfer{parts[:2], parts[2:3], parts[3:4]} {
		for _, part := range block {
			require.NoError(t, b.draft.Apply(part))
		}
		b.seal(b.draft.Placed(block), &settings)
	}
	isRefused(parts[4])
	report := b.audit()
	require.NoError(t, report.Err())
	require.EqualValues(t, 4, report.InBulk)
}

func TestTheAuditReadsTheBulkVectors(t *testing.T) {
	var vectors struct {
		ChainID ledger.Hash `json:"chain_id"`
		Bulks   []struct {
			Block []struct {
				Transfer string
				ID       ledger.Hash
			}
		}
		Malformed []struct{ Transfer, Why string }
	}
	data, err := os.ReadFile("../../../ledger/testdata/bulk.json")
	require.NoError(t, errors.Join(err, json.Unmarshal(data, &vectors)))
	for _, v := range vectors.Bulks {
		block := make([]transfer, len(v.Block))
		for i, want := range v.Block {
			raw, _ := hex.DecodeString(want.Transfer)
			block[i], err = readTransfer(vectors.ChainID, raw)
			require.NoError(t, err)
			require.Equal(t, want.ID, block[i].id)
		}
		matchRows(vectors.ChainID, block)
		require.True(t, allSigned(vectors.ChainID, block))
		for i := range block {
			_, flaw := block[i].flaw(refsFromVersion)
			require.Empty(t, flaw)
		}
	}
	for _, v := range vectors.Malformed {
		raw, _ := hex.DecodeString(v.Transfer)
		read, err := readTransfer(vectors.ChainID, raw)
		if read.bulk != nil {
			_, read.bulk.isFollowed = read.listedRows()
		}
		require.True(t, err != nil || read.bulkFlaw() != "", v.Why)
	}
}
