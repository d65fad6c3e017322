package postgres_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/ledger"
)

// refound leaves the shop, which a twin opens too, with no past.
func (p *paper) refound(height uint64) {
	p.Network = p.Refound(height)
	p.client = must(client.New(client.Config{Gateways: []string{p.Gateway(nil).URL}, Genesis: p.Genesis, HTTP: p.HTTP()}))
	p.exec(durably + "DELETE FROM quillway_accounts WHERE decided = 0 AND id NOT IN (SELECT account FROM quillway_cursors)")
}

func TestAnOrderOfABlockThatARefoundingGaveUpIsNamedAndPaidAgain(t *testing.T) {
	t.Parallel()
	for name, isCarriedFirst := range map[string]bool{"before the tables are carried over": false, "after": true} {
		t.Run(name, func(t *testing.T) {
			byRefs(t, func(p *paper, language string) {
				w := p.startTwin(language)
				w.sends("kept", 1, "confirmed")
				last, earlier := p.Seal(), p.Genesis.ChainID()
				w.sends("lost", 50, "confirmed")
				w.kill()
				p.refound(last)
				chain, address := p.Genesis.ChainID(), dev(payer)
				carryOver := fmt.Sprintf(`SELECT quillway_carry_over('\x%x%x', '%s', true)`, chain[:], address[:], earlier)
				if isCarriedFirst {
					p.exec(carryOver)
				}
				w = p.startTwin(language)
				w.awaitLog(`(1 in all): "lost"`)
				p.exec(p.adviceOfOpen("quillway_give_up_blocks"))
				p.exec(carryOver)
				w.sends("lost", 50, "confirmed")
				w.sends("kept", 1, "confirmed")
				require.EqualValues(p, 51, p.received())
			})
		})
	}
}

func TestAnOrderOfAStillEarlierNetworkIsNotTakenForLost(t *testing.T) {
	p := onPaperUnder(t, ledger.NewestRuleVersion)
	p.Seal()
	p.payOnce("kept", 1)
	for _, last := range []uint64{p.Seal(), 0} {
		p.refound(last)
		_, err := postgres.Open(p.ctx, p.pool, p.client, dev(payer))
		p.carryOverWhole(p.advice(err, "quillway_carry_over"))
		require.Equal(t, client.Confirmed, must(p.open(payer).Send(p.ctx, order("kept", 1))).Status)
		p.exec(durably + "DELETE FROM quillway_orders WHERE origin = 'refs'; DELETE FROM quillway_accounts WHERE decided > 0; UPDATE quillway_accounts SET decided = 1")
	}
}

func TestCreditsOfBlocksThatARefoundingGaveUpAreNamed(t *testing.T) {
	p := onPaper(t)
	_, stop := p.receive(creditMemo)
	last := p.Seal(p.sign(0, "a"))
	lost := p.Seal(p.sign(1, "b"))
	p.credited("ab")
	stop()
	p.refound(last)
	_, err := postgres.Open(p.ctx, p.pool, p.client, dev(shop))
	require.ErrorContains(t, err, fmt.Sprintf("has passed blocks %d to %d", last+1, lost))
	p.exec(p.advice(err, "quillway_give_up_blocks"))
	_, err = postgres.Open(p.ctx, p.pool, p.client, dev(shop))
	require.ErrorContains(t, err, "quillway_carry_over")
}

func TestAReplicaThatBeginsTheBookAfterAnotherHasCarriedItOverSpoilsNothing(t *testing.T) {
	byRefs(t, func(p *paper, language string) {
		p.payOnce("wage", 50)
		p.refound(p.Seal())
		p.carryOverWhole(p.adviceOfOpen("quillway_carry_over"))
		asked, isCarried := make(chan struct{}), make(chan struct{})
		ask := sync.OnceFunc(func() { close(asked) })
		late := p.startTwinAt(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/opening") {
				ask()
				select {
				case <-isCarried:
				case <-r.Context().Done():
				}
			}
			p.ServeHTTP(w, r)
		}), language)
		late.orders <- "first 1\n"
		<-asked
		p.payOnce("second", 1)
		close(isCarried)
		require.Equal(p, "first confirmed", late.answer())
		late.sends("third", 1, "confirmed")
	})
}

func TestTheBookTakesAndGivesAnyNumberOfEntriesAndPassesNoneThatItHasLost(t *testing.T) {
	p := onPaperUnder(t, ledger.NewestRuleVersion)
	entries, transfer := make([]client.Entry, 25_000), p.sign(0, "")
	for i := range entries {
		entries[i] = client.Entry{ID: ledger.Hash{byte(i), byte(i >> 8)}, Height: uint64(1 + i/700), Transfer: transfer}
	}
	p.exec(`CREATE FUNCTION small() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ASSERT (SELECT count(*) FROM added) < 25000; RETURN NULL; END $$;
		CREATE TRIGGER small AFTER INSERT ON quillway_book REFERENCING NEW TABLE AS added EXECUTE FUNCTION small();
		CREATE FUNCTION lose() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER lose BEFORE INSERT ON quillway_book FOR EACH ROW WHEN (NEW.height = 3) EXECUTE FUNCTION lose()`)
	require.NoError(t, p.open(payer).WithStore(p.ctx, func(ctx context.Context, store client.Store) error {
		book, to := store.(client.BookStore).Book(), client.Checkpoint{Height: 99}
		require.NoError(t, book.Advance(ctx, 0, client.Checkpoint{}, nil))
		require.ErrorIs(t, book.Advance(ctx, 0, to, entries), client.ErrBookBehind)
		newest, _, err := book.Find(ctx, nil)
		require.Zero(t, newest.Height)
		p.exec("DROP TRIGGER lose ON quillway_book")
		require.NoError(t, book.Advance(ctx, 0, to, entries))
		require.Equal(t, len(entries), len(must(book.From(ctx, 1))))
		return err
	}))
}
