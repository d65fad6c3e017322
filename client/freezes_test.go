package client_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

func setting(kind ledger.TransferKind, accounts ...ledger.DevOwner) (payments []client.Payment) {
	for _, account := range accounts {
		payments = append(payments, client.Payment{Kind: kind, To: account.Address()})
	}
	return payments
}

// givesUp has the freezer sign transfers that reach no gateway.
func (r *rig) givesUp(payments []client.Payment) (_ *client.Wallet, stale []ledger.Transfer) {
	lossy := r.Gateway(losingPosts)
	wallet := r.walletOf(freezer, lossy)
	for _, o := range must(wallet.SendAll(r.within(time.Second), payments, client.Options{})) {
		require.Equal(r, client.Pending, o.Status)
		stale = append(stale, o.Transfer)
	}
	lossy.Play(nil)
	return wallet, stale
}

func (r *rig) isFrozen(account ledger.DevOwner) bool {
	return must(r.connect(r.honest).Account(r.minute(), account.Address())).Frozen
}

var freezeKinds = []ledger.TransferKind{ledger.Freeze, ledger.Unfreeze}

func TestNoFreezeOrUnfreezeTakesEffectAfterALaterOne(t *testing.T) {
	for _, earlier := range freezeKinds {
		for _, later := range [][]ledger.TransferKind{{ledger.Freeze}, {ledger.Unfreeze}, freezeKinds, {ledger.Unfreeze, ledger.Freeze}} {
			for _, from := range []string{"the same wallet", "another machine", "co-signers"} {
				t.Run(fmt.Sprint(earlier, " then ", later, " from ", from), func(t *testing.T) {
					withPesosUnder(t, ledger.NewestRuleVersion, func(r *rig) {
						r.set(ledger.Freeze, bo) // so that the two accounts' turns differ
						wallet, stale := r.givesUp(setting(earlier, ana, bo))
						for _, kind := range later {
							if from == "another machine" {
								wallet = r.walletOf(freezer)
							}
							if from != "co-signers" {
								r.paysAll(wallet, setting(kind, bo, ana, bo))
								continue
							}
							for _, p := range setting(kind, bo, ana) {
								c := r.connect(r.honest)
								order := must(c.NewOrder(r.minute(), client.Draft{Policy: freezer.Policy, From: freezer.Address(), Payment: p}))
								require.NoError(r, order.Sign(freezer.Signers[0]))
								require.True(r, r.submit(c, must(order.Finish())).Paid())
							}
						}
						_, nonce := r.Account(freezer.Address())
						must(r.connect(r.honest).Submit(r.minute(), stale, client.Options{}))
						require.Equal(r, nonce, r.nonceOf(freezer), "no stale transfer is confirmed")
						want := later[len(later)-1] == ledger.Freeze
						require.Equal(r, []bool{want, want}, []bool{r.isFrozen(ana), r.isFrozen(bo)})
					})
				})
			}
		}
	}
}

// overtakenBy has something happen just before the freezer's first post arrives.
func (r *rig) overtakenBy(rival func()) *client.Wallet {
	posts := make(chan struct{}, 1)
	posts <- struct{}{}
	return r.walletOf(freezer, r.Gateway(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.Method == http.MethodPost && len(posts) > 0 {
			<-posts
			rival()
		}
		return false
	}))
}

func TestAFreezeOrUnfreezeGoesOnAfterAnEarlierOneAndYieldsToALaterOne(t *testing.T) {
	accounts := []ledger.DevOwner{ana}
	for i := range uint64(20) { // more than a wallet asks about one by one
		accounts = append(accounts, ledger.DevPesos(10+i))
	}
	for i, kind := range freezeKinds {
		other := freezeKinds[1-i]
		for _, accounts := range [][]ledger.DevOwner{accounts[:1], accounts} {
			withPesosUnder(t, ledger.NewestRuleVersion, func(r *rig) {
				_, stale := r.givesUp(setting(other, accounts...))
				r.Seal()
				r.paysAll(r.overtakenBy(func() { r.Seal(stale...) }), setting(kind, accounts...))
				require.False(r, slices.ContainsFunc(accounts, func(a ledger.DevOwner) bool { return r.isFrozen(a) != (kind == ledger.Freeze) }))
			})
		}
		withPesosUnder(t, ledger.NewestRuleVersion, func(r *rig) {
			slow := r.overtakenBy(func() {
				r.Seal()
				r.set(other, ana)
			})
			r.ends(r.send(slow, setting(kind, ana)[0]), client.Rejected, client.ReasonRefReused)
			require.Equal(r, other == ledger.Freeze, r.isFrozen(ana))

			_, err := slow.SendAll(r.minute(), slices.Concat(setting(kind, ana), setting(other, ana)), client.Options{})
			require.ErrorContains(r, err, "have no order")
		})
	}
}

func TestTheCloseOfATurnRejectsOnlyWhatItWasMeantFor(t *testing.T) {
	for _, lost := range freezeKinds {
		for _, kind := range freezeKinds {
			withPesosUnder(t, ledger.NewestRuleVersion, func(r *rig) {
				wallet, stale := r.givesUp(setting(lost, ana))
				r.Seal()
				r.paysAll(r.overtakenBy(func() {
					r.ends(must(wallet.Cancel(r.minute(), stale[0])), client.Rejected, client.ReasonCancelled)
				}), setting(kind, ana))
				require.Equal(r, kind == ledger.Freeze, r.isFrozen(ana))
			})
		}
		withPesosUnder(t, ledger.NewestRuleVersion, func(r *rig) {
			_, earlier := r.givesUp(setting(ledger.Unfreeze, ana))
			r.Seal()
			_, equal := r.givesUp(setting(lost, ana)) // it has the claim and the kind of the one below
			slow := r.overtakenBy(func() { must(r.walletOf(freezer).CancelAll(r.minute(), slices.Concat(earlier, equal))) })
			r.ends(r.send(slow, setting(lost, ana)[0]), client.Rejected, client.ReasonCancelled)
			require.False(r, r.isFrozen(ana))
		})
	}
}

func TestNoTurnFromBeforeItsCallDecidesAFreezeBehindAGatewayThatIsCutOff(t *testing.T) {
	for _, missed := range [][]ledger.TransferKind{freezeKinds, {ledger.Freeze, ledger.Unfreeze, ledger.Unfreeze}} {
		withPesosUnder(t, ledger.NewestRuleVersion, func(r *rig) {
			front := r.Gateway(nil)
			wallet := r.walletOf(freezer, front)
			require.NoError(r, wallet.Prepare(r.minute()))
			old := unvouched(r.Fork(r.Seal()))
			front.Play(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				return losingPosts(w, request, honest) || old(w, request, honest)
			})
			for _, kind := range missed {
				r.set(kind, ana)
			}
			time.Sleep(3 * time.Second)
			time.AfterFunc(10*time.Second, func() { front.Play(nil) })
			r.paysAll(wallet, setting(ledger.Freeze, ana))
			require.True(r, r.isFrozen(ana))
		})
	}
}
