package client_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// The first run ends with some rows paid, and the rest signed and lost.
func TestAPayoutThatIsRunAgainPaysAllItsOpenRowsInOneBlock(t *testing.T) {
	for _, options := range []client.Options{{}, {Singly: true}} {
		withRefs(t, func(r *rig) {
			r.Interval = 2 * time.Second
			d, rows := r.device(), numbered(200)
			r.paysAll(d.start(r.honest), rows[:20])
			must(d.start(r.Gateway(losingPosts)).SendAll(r.minute(), rows, options))
			require.EqualValues(r, 20, r.received())

			began := time.Now()
			outcomes := must(d.start(r.honest).SendAll(r.minute(), rows, options))
			require.LessOrEqual(r, time.Since(began), 2*r.Interval)
			for _, o := range outcomes[20:] {
				require.True(r, o.Paid(), o.Reason)
				require.Equal(r, outcomes[20].Height, o.Height)
			}
			require.EqualValues(r, 200, r.received())
		})
	}
}

// The book has missed many blocks of the account's payments, and the wallet starts again for each try.
func TestTheReadingOfABookGoesOnFromWhereItsDeadlineEndedIt(t *testing.T) {
	for _, ownAbove := range []int{0, 1} { // payments with no ref need no book, and enter it above the gap
		withRefs(t, func(r *rig) {
			const missed = 6 * ledger.MaxBundleBlocks
			d, other := r.device(), r.empty()
			r.pays(d.start(r.honest), order("first", 1))
			for range missed {
				r.pays(other, client.Payment{To: shop, Amount: 1})
			}
			r.turnWindow()
			far := r.Gateway(func(http.ResponseWriter, *http.Request, http.Handler) bool {
				time.Sleep(time.Second)
				return false
			})
			tries := 1
			for ; ; tries++ {
				w := d.start(far)
				if o, err := w.Send(r.within(5500*time.Millisecond), order("next", 1), client.Options{}); err == nil && o.Paid() {
					break
				}
				require.Less(r, tries, 6, "each try begins anew")
				if tries == ownAbove {
					r.pays(w, client.Payment{To: shop, Amount: 1})
				}
			}
			require.Greater(r, tries, 1, "no deadline came")
			require.EqualValues(r, missed+2+ownAbove, r.received())
		})
	}
}
