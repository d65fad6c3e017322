package accounts

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// partsOf gives each part one row, whose ref is named for the part's place.
func partsOf(t *testing.T, from ledger.Key, nonce uint64, count int) []ledger.Transfer {
	rows := make([][]ledger.Row, count)
	for i := range rows {
		rows[i] = []ledger.Row{{To: account(7), Amount: 5, Ref: ledger.NamedRef(from, fmt.Sprint(i))}}
	}
	payout, err := ledger.NewPayout(ledger.Hash{}, from, ledger.Policy{}, ledger.Payment{Fee: 2, Nonce: nonce, Since: 1}, rows)
	require.NoError(t, err)
	return payout.Preview()
}

func withWindowOf(blocks uint32) *ledger.Settings {
	settings := *withBulks
	settings.SetRefWindow(ledger.RefWindow{Blocks: blocks})
	return &settings
}

func TestAPartIsValidJustWhileTheWindowHasItsLead(t *testing.T) {
	s, settings, from := newState(t, 8), withWindowOf(2), account(0)
	parts, rival := partsOf(t, from, 0, 6), partsOf(t, from, 0, 2)
	for i := range uint64(5) { // the claim falls below the floor
		d := s.Draft(genesis, settings)
		require.NoError(t, d.Apply(unsigned(t, account(1), ledger.Payment{To: from, Amount: 1, Fee: 2, Nonce: i, Ref: ledger.NewUnnamedRef()})))
		commit(t, s, d)
	}

	d := s.Draft(genesis, settings)
	require.ErrorIs(t, d.Apply(parts[1]), ErrNonceAhead)
	require.NoError(t, d.Apply(parts[0]))
	require.NoError(t, d.Apply(parts[2]), "in the lead's own block, and in any order")
	require.ErrorIs(t, d.Apply(rival[0]), ErrLapsed)
	require.ErrorIs(t, d.Apply(rival[1]), ErrLapsed)
	require.NoError(t, d.Apply(unsigned(t, from, ledger.Payment{To: account(7), Amount: 5, Fee: 2, Nonce: 4, Ref: ledger.NamedRef(from, "1")})))
	_, err := d.Finish(producer)
	require.NoError(t, err)

	next := d.Next(settings)
	require.NoError(t, next.Apply(parts[1]), "before the lead's block is committed")
	require.Equal(t, []int{0}, next.Placed(parts[1:2])[0].SkippedRows(), "its row was paid in between")
	require.NoError(t, s.Commit(d, nil))
	commit(t, s, next)

	d = s.Draft(genesis, settings)
	require.ErrorIs(t, d.Apply(parts[2]), ErrRefUsed)
	require.NoError(t, d.Apply(parts[3]))
	commit(t, s, d)
	d = s.Draft(genesis, settings)
	require.ErrorIs(t, d.Apply(parts[4]), ErrLapsed, "though the part before it is in the window")
	require.ErrorIs(t, d.Apply(parts[2]), ErrLapsed)
	require.Equal(t, uint64(rich+4*5), d.Account(account(7)).Balance)
}

func TestNothingButItsOwnLeadOpensTheWayForAPart(t *testing.T) {
	from := account(0)
	parts := partsOf(t, from, 0, 2)
	later, strangers := parts[0].Payment(), parts[0].Payment()
	later.Nonce, strangers.To = 1, account(1)
	plain := unsigned(t, from, ledger.Payment{To: account(7), Amount: 5, Fee: 2})
	for name, earlier := range map[string][]ledger.Transfer{
		"a close of the lead's ref":        {unsigned(t, from, ledger.Payment{To: from, Fee: 2, Ref: parts[0].Ref()})},
		"the lead's salt at a later nonce": {plain, unsigned(t, from, later)},
		"its salt in another account":      {plain, unsigned(t, account(1), strangers)},
	} {
		s := newState(t, 8)
		commit(t, s, s.Draft(genesis, withBulks))
		d := s.Draft(genesis, withBulks)
		for _, transfer := range earlier {
			require.NoError(t, d.Apply(transfer), name)
		}
		require.ErrorIs(t, d.Apply(parts[1]), ErrLapsed, name)
	}
}
