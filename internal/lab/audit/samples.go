package audit

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/ledger"
)

// sampledAccounts is how many balances of each sort the audit itself asks each gateway for.
const sampledAccounts = 200

// A sample is what the audit read from one gateway for itself, so that its answers are checked even if no history has a read.
type sample struct {
	gateway     source
	accounts    map[ledger.Key]history.Answer
	circulation api.Currencies
}

func (a *auditor) sampleBalances(ctx context.Context) (samples []sample) {
	if a.chain.state == nil {
		return nil
	}
	for _, g := range a.askGateways(ctx, 0) {
		// Without allow_stale, a gateway that is cut off would refuse, and its balances would go unchecked.
		s, token := sample{gateway: source{name: g.url}, accounts: map[ledger.Key]history.Answer{}}, fmt.Sprintf("%016x-", g.status.Height)
		for _, key := range a.chain.state.worthReading() {
			var reply api.Account
			if err := g.fetch(ctx, "/v1/accounts/"+key.String()+"?allow_stale=true", &reply, token); err != nil {
				a.skip("the present balances of %s: %v", g.url, err)
				break
			}
			s.accounts[key] = history.Answer{Height: reply.Height, Balance: reply.Balance, Nonce: reply.Nonce, Frozen: reply.Frozen}
		}
		if a.chain.settings.Currencies().Listed() {
			if err := g.fetch(ctx, "/v1/currencies?allow_stale=true", &s.circulation, token); err != nil {
				a.skip("the circulation at %s: %v", g.url, err)
			}
		}
		samples = append(samples, s)
	}
	return samples
}

// worthReading draws some of the accounts that have changed, and as many of the few that have been frozen or unfrozen.
func (s *state) worthReading() (keys []ledger.Key) {
	for _, position := range s.versions.draw(sampledAccounts) {
		keys = append(keys, s.at(uint32(position)).key)
	}
	flagged := slices.Collect(maps.Keys(s.flagged))
	return append(keys, flagged[:min(len(flagged), sampledAccounts)]...)
}

func (a *auditor) checkBalances(samples []sample) {
	for _, s := range samples {
		for key, told := range s.accounts {
			a.checkBalance(s.gateway, key, told)
		}
		if s.circulation.Currencies != nil {
			a.checkCirculation(s.gateway, s.circulation)
		}
	}
}

func (a *auditor) checkBalance(from source, key ledger.Key, told history.Answer) {
	if a.chain.state == nil || !a.reaches(CheckBalance, from, told.Height) {
		return
	}
	held := a.chain.state.heldAt(key, told.Height)
	if a.fails(CheckBalance, held.balance == told.Balance && held.nonce() == told.Nonce && held.frozen() == told.Frozen) {
		a.violate(CheckBalance, "%v: account %s was shown with balance %d, nonce %d and frozen %t at height %d, but the replay gives %d, %d and %t",
			from, key, told.Balance, told.Nonce, told.Frozen, told.Height, held.balance, held.nonce(), held.frozen())
	}
}
