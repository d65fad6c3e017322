package notify

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

func TestAPickUpIsAPaymentAndARefundIsNot(t *testing.T) {
	f := newFirm(t)
	chainID, pocket := f.Genesis.ChainID(), &ledger.Pocket{Home: dev(1), Payee: dev(2), Takers: must(ledger.NewPolicy(1, dev(3)))}
	take := func(to ledger.Key, amount, nonce uint64) ledger.Transfer {
		p := ledger.Payment{Kind: ledger.Take, To: to, Amount: amount, Nonce: nonce, ValidUntil: 99, Pocket: pocket}
		return must(p.SignAs(chainID, pocket.Address(), pocket.Takers, ledger.DevKey(3)))
	}
	hold := ledger.Payment{Kind: ledger.Hold, To: pocket.Address(), Amount: 100, ValidUntil: 99, Pocket: pocket, HoldSeconds: 1}
	f.Seal(hold.Sign(chainID, ledger.DevKey(1)), take(pocket.Payee, 10, 0), take(pocket.Home, 20, 1))
	for range ledger.HoldDeadline(0, time.Second, 100*time.Millisecond) {
		f.Seal()
	}
	f.Seal(ledger.NewReturn(pocket.Address(), pocket.Home, ledger.Account{Balance: 70, Nonce: 2}))
	stop := f.start()
	f.gets("ana", 100, 10, 20, 70)
	f.gets("bo", 100, 10, 20)
	stop()

	f.mu.Lock()
	defer f.mu.Unlock()
	var told []string
	for _, body := range f.bodies {
		var p payload
		require.NoError(t, json.Unmarshal([]byte(body), &p))
		e := p.Data.Entries[0]
		if told = append(told, p.Data.Ref+" "+string(p.Type)+" "+e.Kind); e.Kind != "return" {
			require.Equal(t, []string{pocket.Home.Address(), pocket.Payee.Address(), pocket.String()}, []string{e.Home, e.Payee, e.Pocket})
			require.Contains(t, []string{e.From, e.To}, pocket.Address().Address())
		}
	}
	require.ElementsMatch(t, []string{
		"ana hold.sent hold", "ana hold.taken take", "ana refund.received take", "ana refund.received return",
		"bo hold.offered hold", "bo payment.received take", "bo hold.cancelled take",
	}, told)
}

func TestBothEndsOfAPocketHearOfASeizureFromIt(t *testing.T) {
	f := newFirm(t)
	chainID, pocket := f.Genesis.ChainID(), &ledger.Pocket{Home: dev(1), Payee: dev(2), Takers: ledger.SoleKey(dev(3))}
	freezer, seizer := ledger.DevFreezer(0), ledger.DevSeizer(0)
	f.SetCurrencies(func(list ledger.Currencies) ledger.Currencies {
		list[0].Issuer, list[0].Freezer, list[0].Seizer = ledger.DevIssuer(0).Address(), freezer.Address(), seizer.Address()
		return list
	})
	hold := ledger.Payment{Kind: ledger.Hold, To: pocket.Address(), Amount: 100, ValidUntil: 9999, Pocket: pocket, HoldSeconds: 3600}
	f.From = 1 + f.Seal(hold.Sign(chainID, ledger.DevKey(1)), ledger.Payment{To: freezer.Address(), Amount: 1}.Sign(chainID, ledger.DevKey(7)))
	f.Seal(must(freezer.Sign(chainID, ledger.Payment{Kind: ledger.Freeze, To: pocket.Address()})))
	seizure := ledger.Payment{Kind: ledger.Seize, To: dev(7), Amount: 60, ValidUntil: 9999}
	f.Seal(must(seizure.SignAs(chainID, pocket.Address(), seizer.Policy, seizer.Signers...)))
	f.Types = []client.ActivityType{client.HoldSeized}
	f.start()
	f.gets("ana", 60)
	f.gets("bo", 60)
}
