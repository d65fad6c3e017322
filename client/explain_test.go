package client_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// A past is what an office and a laptop with one key have done, and what their owner has been told.
type past struct {
	*rig
	office, laptop   *device
	refs             []*pastRef
	switched, shares bool
}

type pastRef struct {
	isPaid, isTagged bool
	// isForeign says that the office's files may lack it, and isWaived that the owner has then accepted.
	isForeign, isWaived bool
}

func (p *past) wallet(d *device) *client.Wallet {
	wallet := d.start(p.honest)
	if p.shares || d == p.laptop {
		wallet.ShareKey()
	}
	return wallet
}

// decide orders a new ref. One that a machine stops for has no past.
func (p *past) decide(d *device, pays bool) {
	order, ref := invoice(len(p.refs)), &pastRef{isPaid: pays, isTagged: !p.switched, isForeign: d == p.laptop}
	var outcome client.Outcome
	var err error
	if pays {
		outcome, err = p.wallet(d).Send(p.minute(), order, client.Options{})
	} else if outcome, err = d.start(p.Gateway(losingPosts)).Send(p.minute(), order, client.Options{}); err == nil {
		outcome = must(p.wallet(d).Cancel(p.minute(), outcome.Transfer))
	}
	if !errors.As(err, new(*client.StoreBehindError)) {
		require.NoError(p, err)
		require.Equal(p, []bool{pays, !pays}, []bool{outcome.Paid(), outcome.Status == client.Rejected}, outcome.Reason)
		p.refs = append(p.refs, ref)
	}
}

func (p *past) lose(suffixes ...string) {
	for _, suffix := range suffixes {
		_ = os.Remove(p.office.path + suffix) // it may not have been made
	}
	for _, ref := range p.refs {
		ref.isForeign = true
	}
}

var pastSteps = strings.Fields("pay other cancel switch refound accept publish share lose-store lose-book")

func (p *past) take(step string) {
	switch step {
	case "pay", "cancel":
		p.decide(p.office, step == "pay")
	case "other":
		p.decide(p.laptop, true)
	case "switch":
		p.shrinkWindow()
		p.switched = true
	case "refound":
		_ = p.wallet(p.office).CheckStore(p.minute()) // a book that misses a whole network is refused
		_ = p.wallet(p.laptop).CheckStore(p.minute())
		p.refounded(p.Seal())
		p.take("switch")
	case "accept":
		wallet := p.office.start(p.honest)
		if behind, stops := errors.AsType[*client.StoreBehindError](wallet.CheckStore(p.minute())); stops {
			require.NoError(p, wallet.Reconcile(p.minute(), behind, nil))
			require.NoError(p, wallet.CheckStore(p.minute()))
			for _, ref := range p.refs {
				ref.isWaived = ref.isWaived || ref.isForeign
			}
		}
	case "publish":
		_, _ = p.office.start(p.honest).Publish(p.minute()) // it may refuse
	case "share":
		p.shares = true
	case "lose-store":
		p.lose("", ".checkpoint")
	case "lose-book":
		p.lose(".book")
	}
}

// orderAgain requires that a wallet stops, waits, or repeats what the owner was told.
func (p *past) orderAgain(wallet *client.Wallet, isExcused func(*pastRef) bool) {
	for number, ref := range p.refs {
		if isExcused(ref) {
			continue
		}
		outcome, err := wallet.Send(p.minute(), invoice(number), client.Options{})
		if !errors.As(err, new(*client.StoreBehindError)) {
			require.NoError(p, err)
			require.True(p, outcome.Status == client.Pending || outcome.Paid() == ref.isPaid, "invoice %d is %s", number, outcome.Status)
		}
		require.Equal(p, map[bool]int{true: 1}[ref.isPaid], p.timesPaid(number), "invoice %d", number)
	}
}

func TestNoPastHasADecidedRefPaidAgain(t *testing.T) {
	pasts := []string{
		"pay other switch accept lose-store",
		"pay cancel other switch accept lose-store",
		"switch pay cancel refound publish",
		"pay cancel switch publish refound publish",
		"switch pay other refound share",
		"switch other refound accept publish",
		"switch other refound accept pay refound publish",
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 150 {
		steps := []string{pastSteps[random.IntN(4)]}
		for range 7 {
			steps = append(steps, pastSteps[random.IntN(len(pastSteps))])
		}
		pasts = append(pasts, strings.Join(steps, " "))
	}
	for _, steps := range pasts {
		t.Run(steps, func(t *testing.T) {
			t.Parallel()
			onOldPaper(t, func(r *rig) {
				p := &past{rig: r, office: r.device(), laptop: r.device()}
				for _, step := range append(strings.Fields(steps), "switch") {
					p.take(step)
				}
				r.turnWindow()
				p.orderAgain(r.empty(), func(*pastRef) bool { return false })
				p.orderAgain(r.wallet(r.honest), func(ref *pastRef) bool { return ref.isTagged })
				p.orderAgain(p.wallet(p.office), func(ref *pastRef) bool { return ref.isWaived || p.shares && ref.isTagged })
			})
		})
	}
}

func TestPublishingCarriesTheEarlierNetworksRefsOver(t *testing.T) {
	withRefs(t, func(r *rig) {
		office := r.device()
		paid := r.pays(office.start(r.honest), invoice(1))
		must(office.start(r.honest).CloseRefs(r.minute(), client.ReasonExpired, invoice(2).Ref))
		for range 2 {
			r.refounded(r.Seal())
			require.NotNil(r, r.stops(r.empty(), invoice(3)))
			require.Equal(r, 2, must(office.start(r.honest).Publish(r.minute())))
			require.NoError(r, r.empty().CheckStore(r.minute()))
			require.Equal(r, client.Pending, r.send(r.empty(), invoice(1)).Status, "nothing there shows its terms")
			r.ends(r.send(r.empty(), invoice(2)), client.Rejected, client.ReasonExpired)
			require.Equal(r, paid.ID, r.paysAll(office.start(r.honest), invoices(1))[0].ID)
		}
		r.pays(r.empty(), invoice(3))
		r.requirePaidOnce(1, 3)
	})
}

func TestTheLastReleasesWordOnARefoundedNetworkLiftsNoStop(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.pays(r.empty(), invoice(1))
		r.refounded(r.Seal())
		r.Seal(r.sign(0, ledger.Payment{To: dev(0), Since: r.Seal(), Nonce: 1, Fee: r.Genesis.Settings.MinFee, Ref: ledger.Ref{7}, Memo: []byte("settled below 1")}))
		require.EqualValues(r, 2, r.stops(r.empty(), invoice(1)).End)
	})
}

func TestABookOfTheLastReleaseVouchesOnlyForWhatWasPublished(t *testing.T) {
	for _, isPublished := range []bool{false, true} {
		onOldPaper(t, func(r *rig) {
			office, reader, laptop := r.device(), r.device(), r.device()
			r.pays(office.start(r.honest), invoice(1))
			r.shrinkWindow()
			if isPublished {
				must(office.start(r.honest).Publish(r.minute()))
			}
			_ = reader.start(r.honest).CheckStore(r.minute()) // it may stop
			last, _, err := reader.store.Book().Find(r.Context(), nil)
			require.NoError(r, err)
			wallet := laptop.start(r.honest)
			for _, e := range must(reader.store.Book().From(r.Context(), 0)) {
				if e.Transfer.From() == dev(0) { // that release kept no notes
					require.NoError(r, laptop.store.Book().Add(r.Context(), []client.Entry{e}))
				}
			}
			last.Settled = 1
			require.NoError(r, laptop.store.Book().Advance(r.Context(), 0, *last, nil))
			require.Equal(r, isPublished, wallet.CheckStore(r.minute()) == nil)
		})
	}
}

func TestARefThatOneStoreRejectedAndAnotherPaidStaysPaid(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		onOldPaper(t, func(r *rig) {
			first, second := r.device(), r.device()
			r.send(first.start(r.Gateway(losingPosts)), invoice(1))
			paid := r.pays(second.start(r.honest), invoice(1))
			r.shrinkWindow()
			wallet := first.start(r.honest)
			require.NoError(r, wallet.Reconcile(r.minute(), r.stops(wallet, invoice(2)), nil))
			closed, err := wallet.Publish(r.minute())
			require.ErrorAs(r, err, new(*client.UnnamedError))
			require.Zero(r, closed)
			if isClosed { // as the last release would have done
				must(wallet.CloseRefs(r.minute(), client.ReasonCancelled, invoice(1).Ref))
			} else {
				must(second.start(r.honest).Publish(r.minute()))
				require.Equal(r, paid.ID, r.pays(r.empty(), invoice(1)).ID)
			}
			require.Equal(r, paid.ID, r.pays(second.start(r.honest), invoice(1)).ID)
		})
	}
}

func TestPaymentsThatHadNoRefAreNoObstacleToPublishing(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		first, second := r.pays(r.empty(), five), r.pays(r.empty(), five)
		r.shrinkWindow()
		wallet := r.device().start(r.honest)
		require.NoError(r, wallet.Reconcile(r.minute(), r.stops(wallet, invoice(1)), nil))
		_, err := wallet.Publish(r.minute(), first.ID)
		require.ErrorContains(r, err, second.ID.String())
		require.NotNil(r, r.stops(r.empty(), invoice(1)))
		must(wallet.Publish(r.minute(), first.ID, second.ID))
		r.pays(r.empty(), invoice(1))
	})
}

// A vouching store is a journal whose owner may say that nothing in doubt was ever paid.
type vouching struct {
	*client.FileStore
	neverPaid bool
}

func (s *vouching) Note(records []client.Record) error { return s.Save(records) }
func (s *vouching) NeverPaid(string) bool              { return s.neverPaid }

func TestARefThatWasCancelledBeforeARefoundingStaysRejected(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		office := r.device()
		stranded := r.send(office.start(r.Gateway(losingPosts)), invoice(1))
		must(office.start(r.honest).Cancel(r.minute(), stranded.Transfer))
		r.pays(office.start(r.honest), invoice(2))
		r.refounded(r.Seal())
		wallet := r.connect(r.honest).NewWallet(ledger.DevKey(0), &vouching{office.store, true})
		r.ends(r.send(wallet, invoice(1)), client.Rejected, "nonce_used")
		require.Zero(r, r.timesPaid(1))
	})
}

func TestAStoreProvesNoPaymentInACurrencyThatMayHaveHadSeizures(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		office := r.device()
		r.pays(office.start(r.honest), invoice(1))
		r.pays(office.start(r.honest), invoice(2))
		r.refounded(r.Seal())
		r.SetSettings(func(s *ledger.Settings) {
			s.SetCurrencies(ledger.Currencies{{Code: "USD", MinFee: s.MinFee, Reserve: s.Reserve, Supply: r.Genesis.Opening.Supply}})
		})
		wallet := office.start(r.honest)
		require.Equal(r, client.Pending, r.send(wallet, invoice(1)).Status)
		require.NoError(r, wallet.PaidBeforeRefounding(r.minute(), must(wallet.Unheard(r.minute()))))
		r.paysAll(office.start(r.honest), invoices(1, 2))
		r.requirePaidOnce(1, 2)
	})
}

func TestAJournalsRefThatMayLieInAHoleWaitsForAPerson(t *testing.T) {
	withRefs(t, func(r *rig) {
		office := r.device()
		start := func(gateway string, neverPaid bool) *client.Wallet {
			office.start(r.honest)
			config := r.config()
			config.Gateways = []string{gateway}
			return must(client.New(config)).NewWallet(ledger.DevKey(0), &vouching{office.store, neverPaid})
		}
		paid := r.pays(start(r.honest.URL, false), invoice(1))
		r.send(start(r.Gateway(losingPosts).URL, false), invoice(2))
		r.pays(r.empty(), five)
		hole := r.Gateway(holed(r.Seal())).URL
		r.turnWindow()
		require.NoError(r, os.Remove(office.path+".book"))

		wallet := start(hole, false)
		require.NoError(r, wallet.Reconcile(r.minute(), r.stops(wallet, invoice(3)), nil))
		require.Equal(r, client.Pending, r.send(wallet, invoice(1)).Status)
		unheard := must(wallet.Unheard(r.minute()))
		require.Len(r, unheard, 2)
		require.NoError(r, wallet.PaidBeforeRefounding(r.minute(), unheard[:1]))
		require.Equal(r, paid.ID, r.paysAll(start(hole, true), invoices(1, 2, 3))[0].ID)
		r.requirePaidOnce(1, 2, 3)
	})
}

func TestAHoleThatTheLastReleaseAcceptedKeepsAJournalsRefInDoubt(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.shrinkWindow()
		office := r.device()
		start := func() *client.Wallet {
			office.start(r.honest)
			return r.connect(r.honest).NewWallet(ledger.DevKey(0), &vouching{office.store, false})
		}
		paid := r.pays(start(), invoice(1))
		r.turnWindow()
		require.NoError(r, os.Remove(office.path+".book"))
		wallet := start()
		accepted := client.Checkpoint{ChainID: r.Genesis.ChainID(), Account: dev(0), Height: paid.Height, Nonce: 1, Fenced: true, Unread: 1, Settled: 1}
		require.NoError(r, office.store.Book().Advance(r.Context(), 0, accepted, nil))

		if !r.hasRefs() { // so the word may have counted on an old store
			require.NoError(r, wallet.Reconcile(r.minute(), r.stops(wallet, invoice(2)), nil))
		}
		r.pays(wallet, invoice(2))
		require.Equal(r, client.Pending, r.send(wallet, invoice(1)).Status)
		require.Len(r, must(wallet.Unheard(r.minute())), 1)
		r.requirePaidOnce(1, 2)
	})
}

func TestAMintedRefThatIsOlderThanAHoleIsPaidOnceThatIsAccepted(t *testing.T) {
	withRefs(t, func(r *rig) {
		minted := order(must(r.empty().NewRef(r.minute())), 5)
		hole := r.Gateway(holed(r.pays(r.empty(), invoice(1)).Height))
		r.turnWindow()
		wallet := r.empty(hole)
		require.NoError(r, wallet.Reconcile(r.minute(), r.stops(wallet, minted), nil))
		r.pays(wallet, minted)
		require.EqualValues(r, 5, r.received())
	})
}
