package pool

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

const littleRoom = 8000

// withLittleRoom runs a test once client 1 has queued all that an outbox may: nonces 1 to 2,000 of four senders.
func withLittleRoom(t *testing.T, test func(r *rig)) {
	withRig(t, options{outbox: 2 * littleRoom}, func(r *rig) {
		r.gateways[0].Direct(r.turn, ledger.Key{}) // a producer would find the signatures bad
		for from := 4; from < 8; from++ {
			require.NotContains(r, r.queueUnsigned(1, from, 1, littleRoom/4), ErrOverloaded, "while there is room, nothing is refused")
		}
		require.ErrorIs(r, r.submitAs(1, pay(1, 2000))[0], ErrOverloaded)
		test(r)
	})
}

func (r *rig) queueUnsigned(client uint64, from int, first, count uint64) []error {
	var transfers []ledger.Transfer
	for i := range count {
		transfers = append(transfers, unsigned(key(from), key(1), 1, first+i, 0))
		require.False(r, r.gateways[0].Refuses(transfers[i], Client{ID: client}))
	}
	return r.gateways[0].add(transfers, slices.Repeat([]Client{{ID: client}}, len(transfers)))
}

func (r *rig) holdsUnsigned(from int, nonce uint64) bool {
	_, held := r.gateways[0].Lookup(unsigned(key(from), key(1), 1, nonce, 0).ID(genesis.ChainID()))
	return held
}

// freeHalf makes two senders' queued transfers executable.
func (r *rig) freeHalf() { r.submit(0, pay(4, 0), pay(5, 0)) }

func TestTheLastRoomForQueuedTransfersGoesToTheNearestNonces(t *testing.T) {
	withLittleRoom(t, func(r *rig) {
		require.True(r, r.gateways[0].Refuses(pay(1, leastReach), Client{ID: 1}))
		r.freeHalf()
		require.ErrorIs(r, r.submitAs(1, forged(pay(1, 2000)))[0], ErrOverloaded, "before its signature is checked")
		require.False(r, r.gateways[0].Shedding())
		r.submitAs(1, slices.Repeat([]ledger.Transfer{pay(1, 2000)}, 16_000)...)
		require.True(r, r.gateways[0].Shedding())
		require.NoError(r, r.submitAs(1, pay(1, 1999))[0])

		require.EqualValues(r, 100, r.offer(1, 2, 0, 100))
		require.NoError(r, r.submitAs(1, pay(2, 2050))[0], "it is counted from the end of the run")
	})
}

func TestTheFarthestNoncesMakeWay(t *testing.T) {
	for _, client := range []uint64{1, 2} {
		withLittleRoom(t, func(r *rig) {
			require.NotContains(r, r.queueUnsigned(client, 1, 1, 400), ErrOverloaded)
			for from := 4; from < 8; from++ {
				require.True(r, r.holdsUnsigned(from, 1) && r.holdsUnsigned(from, 1900))
				require.False(r, r.holdsUnsigned(from, 1901))
			}
			require.True(r, r.gateways[0].Refuses(pay(2, 1950), Client{ID: 1}))
		})
	}
}

func TestABatchThatBeginsWithinReachIsTakenWhole(t *testing.T) {
	withLittleRoom(t, func(r *rig) {
		r.freeHalf()
		require.EqualValues(r, 2010, r.offer(1, 1, 1990, 20))
		require.EqualValues(r, 2030, r.offer(1, 1, 2010, 20), "a gateway hands a batch over in pieces")
		require.EqualValues(r, 2031, r.offer(1, 1, 2031, 20))
		r.pass(betweenPieces)
		require.EqualValues(r, 2030, r.offer(1, 1, 2030, 20))
	})
}

func TestAReachGrowsBackWhileThereIsRoom(t *testing.T) {
	withLittleRoom(t, func(r *rig) {
		r.freeHalf()
		for range 25 {
			r.blockOf()
		}
		require.NoError(r, r.submitAs(1, pay(1, MaxNonceAhead-1))[0])
	})
}

func TestADeepQueueIsRefusedBeforeItsSignaturesAreChecked(t *testing.T) {
	withRig(t, options{outbox: 2000}, func(r *rig) {
		require.EqualValues(r, 1500, r.offer(1, 0, 0, 1501))
		require.ErrorIs(r, r.submitAs(1, forged(pay(0, 1500)))[0], ErrOverloaded)
	})
}

func TestAStrangersJunkShortensNobodyElsesReach(t *testing.T) {
	withLittleRoom(t, func(r *rig) { require.NoError(r, r.submitAs(2, pay(1, 5000))[0]) })
}

func TestAClientsOwnJunkShortensItsReachOnlyUntilThatIsStale(t *testing.T) {
	withLittleRoom(t, func(r *rig) {
		for range queuedBlocks {
			require.ErrorIs(r, r.submitAs(1, pay(1, 50_000))[0], ErrOverloaded)
			r.blockOf()
		}
		r.pass(queuedWait)
		require.NoError(r, r.submitAs(1, pay(1, 50_000))[0])
	})
}

func TestANonceThatIsTooFarCostsNoSignatureCheck(t *testing.T) {
	withRig(t, options{}, func(r *rig) { require.ErrorIs(r, r.submitAs(1, forged(pay(1, MaxNonceAhead)))[0], ErrNonceTooFar) })
}

func TestQueuedTransfersAreNotStaleWhileBlocksServeTheirSender(t *testing.T) {
	withRig(t, options{outbox: 40}, func(r *rig) {
		r.submit(0, payments(0, 10, 20)...)
		r.blockOf(pay(0, 0))
		for _, want := range []error{ErrOverloaded, nil} {
			for range queuedBlocks {
				r.block()
			}
			require.Equal(r, want, r.refusal(pay(1, 5000)))
		}
	})
}

func TestAReachOutlastsItsClientsEntriesForAWhile(t *testing.T) {
	withLittleRoom(t, func(r *rig) {
		var all []ledger.Transfer
		for i := range littleRoom + 4 {
			all = append(all, unsigned(key(4+i%4), key(1), 1, uint64(i/4), 0))
		}
		r.blockOf(all...)
		require.Zero(r, r.gateways[0].Len())
		require.True(r, r.gateways[0].Refuses(pay(1, 5000), Client{ID: 1}))
		for range 25 {
			r.blockOf()
		}
		require.Empty(r, r.gateways[0].holders)
	})
}
