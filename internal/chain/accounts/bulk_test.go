package accounts

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

var withBulks = &ledger.Settings{RuleVersion: ledger.BulkTransfers.Since(), MaxBlockBytes: 32 << 20, MinFee: 2, Reserve: 10}

func unsigned(t testing.TB, from ledger.Key, p ledger.Payment) ledger.Transfer {
	order, err := p.Order(ledger.Hash{}, from, ledger.Policy{})
	require.NoError(t, err)
	return order.Preview()
}

func bulkOf(t testing.TB, from ledger.Key, claim ledger.Payment, rows ...ledger.Row) ledger.Transfer {
	claim.Ref = ledger.NewUnnamedRef()
	p, err := claim.InBulk(ledger.Hash{}, from, rows)
	require.NoError(t, err)
	return unsigned(t, from, p)
}

// One state takes bulk transfers as a producer does, and another takes its blocks in pieces. A third is given each row as a
// transfer by itself, with the fees of the later rows set aside.
func TestEachRowIsPaidJustIfItCouldBePaidByItself(t *testing.T) {
	paid, skipped := 0, 0
	pocket := ledger.Pocket{Home: account(1), Payee: account(2), Takers: ledger.Policy{Needed: 1, Keys: []ledger.Key{account(2)}}}.Address()
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 2))
		producing, checking, singly := newState(t, 8), newState(t, 8), newState(t, 8)
		for height := uint64(1); height < 8; height++ {
			d, alone := producing.Draft(genesis, withBulks), singly.Draft(genesis, withBulks)
			var bulks []ledger.Transfer
			for from := range random.Uint64N(7) {
				sender, rows := d.Account(account(from)), make([]ledger.Row, 1+random.IntN(70))
				for i := range rows {
					rows[i] = ledger.Row{To: account(random.Uint64N(16)), Amount: random.Uint64N(1 + sender.Balance/uint64(1+random.IntN(60))), Memo: []byte("wages")[:i%6]}
					if random.IntN(4) > 0 {
						rows[i].Ref = ledger.Ref{1, byte(random.Uint32())}
					}
					if random.IntN(40) == 0 {
						rows[i].To = pocket
					}
				}
				bulks = append(bulks, bulkOf(t, account(from), ledger.Payment{Fee: 2 + from%2, Nonce: sender.Nonce, Since: height - 1}, rows...))
			}
			taken := slices.Clone(bulks)
			for i, err := range d.Refusals(bulks) {
				require.Contains(t, []error{ErrInsufficientFunds, ErrSpendsReserve}, err)
				taken[i] = nil
			}
			block := d.Placed(slices.DeleteFunc(taken, func(x ledger.Transfer) bool { return x == nil }))
			require.Equal(t, block, ledger.WithRows(ledger.WithoutRows(block)))
			require.Len(t, block, d.Transfers())

			for place, bulk := range block {
				from := bulk.From()
				if bulk.IsBulk() {
					alone.touch(new(alone.before(from))).Nonce++
				}
				for i, row := range bulk.Rows() {
					placed, later := block[place+1+i], bulk.FeeEach()*uint64(bulk.RowCount()-1-i)
					single := ledger.Payment{To: row.To, Amount: row.Amount, Fee: bulk.FeeEach(), Nonce: alone.Account(from).Nonce, Ref: row.Ref}
					alone.changed(from).Balance -= later
					order, err := single.Order(ledger.Hash{}, from, ledger.Policy{})
					if err == nil {
						err = alone.Apply(order.Preview())
					}
					alone.changed(from).Balance += later
					require.Equal(t, err == nil, placed.Kind() == ledger.Pay, "seed %d, block %d, row %d: %v", seed, height, i, err)
					if err == nil {
						paid++
						continue
					}
					skipped++
					require.Equal(t, single.Nonce, placed.SignedNonce())
					alone.changed(from).Nonce++
					alone.changed(from).Balance -= single.Fee
				}
			}
			for i := range uint64(16) {
				want, got := alone.Account(account(i)), d.Account(account(i))
				require.Equal(t, []uint64{want.Balance, want.Nonce}, []uint64{got.Balance, got.Nonce})
			}

			other := checking.Draft(genesis, withBulks)
			for piece := range slices.Chunk(block, 1+random.IntN(100)) {
				_, err := []func([]ledger.Transfer) (int, error){other.ApplyAll, other.ApplyStreamed}[height%2](piece)
				require.NoError(t, err)
			}
			require.Equal(t, commit(t, producing, d), commit(t, checking, other))
			commit(t, singly, alone)
		}
	}
	require.Greater(t, min(paid, skipped), 1000)
}

func TestABlockHasJustTheRowsThatTheRulesGive(t *testing.T) {
	s, rows := newState(t, 8), []ledger.Row{{To: account(1), Amount: 5, Ref: ledger.Ref{1}}, {To: account(50), Amount: 1}, {To: account(2), Amount: 7}}
	signed := bulkOf(t, account(0), ledger.Payment{Fee: 2}, rows...)
	d := s.Draft(genesis, withBulks)
	require.NoError(t, d.Apply(signed))
	block := d.Placed([]ledger.Transfer{signed})
	require.Equal(t, []int{1}, block[0].SkippedRows())
	require.Equal(t, signed.Weight(), ledger.TotalWeight(block))
	require.LessOrEqual(t, ledger.TransferBytes(block), signed.BlockBytes())

	paying := func(number uint64, rows ...int) []ledger.Transfer {
		bulk, outcome := slices.Clone(signed), ledger.Outcome{Number: number}
		for _, row := range rows {
			outcome.SetPaid(row)
		}
		bulk.SetOutcome(&outcome)
		return ledger.WithRows([]ledger.Transfer{bulk})
	}
	verdict := func(transfers []ledger.Transfer) error {
		d := s.Draft(genesis, withBulks)
		_, err := d.ApplyAll(transfers)
		if err == nil {
			_, err = d.Finish(producer)
		}
		return err
	}
	require.NoError(t, verdict(paying(1, 0, 2)))
	raised := slices.Clone(block[3])
	raised[72]++
	for why, transfers := range map[string][]ledger.Transfer{
		"a good row is skipped": paying(1, 0), "a bad row is paid": paying(1, 0, 1, 2), "another number": paying(2, 0, 2), "no outcome": {signed},
	} {
		require.ErrorIs(t, verdict(transfers), ErrWrongOutcome, why)
		before := slices.Concat(transfers...)
		_, err := s.Draft(genesis, withBulks).ApplyStreamed(transfers)
		require.ErrorIs(t, err, ErrWrongOutcome, why)
		require.Equal(t, before, slices.Concat(transfers...))
	}
	for why, transfers := range map[string][]ledger.Transfer{
		"the last row is missing": block[:3], "no bulk": block[1:2], "a row twice": append(block[:4:4], block[3]),
		"out of order": {block[0], block[3], block[2], block[1]}, "another amount": append(block[:3:3], raised),
		"a payment between": slices.Insert(slices.Clone(block), 1, pay(account(3), account(4), 1, 2, 0, 0)),
	} {
		require.ErrorIs(t, verdict(transfers), ErrWrongRows, why)
	}
}

func TestABulkTransferIsRefusedWholeOnlyForItsOwnFaults(t *testing.T) {
	s, row := newState(t, 8), ledger.Row{To: account(1), Amount: 5}
	balance, once := s.Draft(genesis, withBulks).Account(account(0)).Balance, bulkOf(t, account(0), ledger.Payment{Fee: 2, Since: 0}, row)
	small, old := *withBulks, *withBulks
	small.MaxBlockBytes, old.RuleVersion = 4*uint64(once.BlockBytes())-1, ledger.BulkTransfers.Since()-1
	require.ErrorIs(t, s.Draft(genesis, &small).Apply(once), ErrBulkTooLarge)
	require.ErrorIs(t, s.Draft(genesis, &old).Apply(once), ledger.ErrNeedsVersion4)

	d := s.Draft(genesis, withBulks)
	for want, claim := range map[error]ledger.Payment{
		ErrFeeTooLow: {Fee: 1}, ErrInsufficientFunds: {Fee: balance/2 + 1}, ErrSpendsReserve: {Fee: balance/2 - 1}, ErrNonceAhead: {Fee: 2, Nonce: 1},
	} {
		bulk := bulkOf(t, account(0), claim, row, row)
		require.ErrorIs(t, d.Apply(bulk), want)
		bulk.SetOutcome(&ledger.Outcome{Number: 1}) // which makes its own fee 0
		require.ErrorIs(t, d.Apply(bulk), want)
	}
	require.Zero(t, d.Transfers())
	require.NoError(t, d.Apply(once))
	require.ErrorIs(t, d.Apply(once), ErrRefUsed, "a row with no ref is paid once, by its bulk's")
	require.Equal(t, Account{Balance: balance - 7, Nonce: 2, Fenced: true}, d.Account(account(0)))
}

func TestABulkTransferIsRefusedBeforeItsRowsAreRead(t *testing.T) {
	d := newState(t, 8).Draft(genesis, withBulks)
	cost := func(transfer ledger.Transfer) float64 {
		return testing.AllocsPerRun(100, func() { require.Error(t, d.Apply(transfer)) })
	}
	dear := ledger.Payment{To: account(1), Amount: 1, Fee: 1 << 50, Ref: ledger.Ref{1}}
	rows := slices.Repeat([]ledger.Row{{To: account(1), Amount: 1}}, ledger.MaxBulkRows)
	require.LessOrEqual(t, cost(bulkOf(t, account(0), dear, rows...)), cost(unsigned(t, account(0), dear)))
}
