package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// onAPaperNetworkWithPesos returns a client of a network whose currency 1 is MXN. The freezer, and the key
// ledger.DevKey(1), each hold 100 pesos.
func onAPaperNetworkWithPesos() *client.Client {
	network, pesos := clienttest.New(nil), ledger.DevCurrencies()[ledger.DevMXN]
	pesos.Supply = 1_000_000_00
	network.SetCurrencies(func(list ledger.Currencies) ledger.Currencies { return append(list, pesos) })
	for nonce, to := range []ledger.Key{pesos.Freezer, ledger.DevPesos(1).Address()} {
		issue, _ := ledger.DevIssuer(ledger.DevMXN).Sign(network.Genesis.ChainID(), ledger.Payment{To: to, Amount: 100_00, Fee: pesos.MinFee, Nonce: uint64(nonce)})
		network.Seal(issue)
	}
	c, _ := client.New(client.Config{Gateways: []string{network.Gateway(nil).URL}, Genesis: network.Genesis, HTTP: network.HTTP()})
	return c
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// One key holds pesos under the policy "one of one".
func ExampleClient_NewPolicyWallet() {
	ctx, c := context.Background(), onAPaperNetworkWithPesos() // give a real call a deadline
	key, shop := ledger.DevKey(1), ledger.DevPesos(2).Address()

	settings, err := c.Settings(ctx) // proven, so no gateway can move the decimal point
	check(err)
	currencies := settings.Currencies()
	number, _ := currencies.Named("MXN")
	pesos := currencies.Of(number)
	amount, err := pesos.Parse("25.50")
	check(err)

	policy, err := ledger.NewPolicy(1, ledger.KeyOf(key)) // add a spare key here, and back up policy.String()
	check(err)
	outcome, err := c.NewPolicyWallet(policy, number, nil, key).Send(ctx, client.Payment{To: shop, Amount: amount}, client.Options{})
	check(err)
	fmt.Println(outcome.Status, pesos.Format(outcome.Transfer.Amount()), "for a fee of", pesos.Format(outcome.Transfer.Fee()))
	// Output: confirmed 25.50 MXN for a fee of 0.20 MXN
}

// Two of the issuer's three keys, on different machines, put pesos into circulation. A treasury pays in the same way.
func ExampleClient_NewOrder() {
	ctx, c := context.Background(), onAPaperNetworkWithPesos()
	issuer, desk := ledger.DevIssuer(ledger.DevMXN), ledger.DevPesos(2).Address()

	order, err := c.NewOrder(ctx, client.Draft{Policy: issuer.Policy, Payment: client.Payment{To: desk, Amount: 5000_00}})
	check(err)
	file, err := json.Marshal(order)
	check(err)

	for _, key := range issuer.Signers[:2] {
		// A co-signer needs only the file, and reads what it says before signing.
		var signed ledger.Order
		check(json.Unmarshal(file, &signed))
		if t := signed.Preview(); signed.ChainID() == c.Genesis().ChainID() && t.Kind() == ledger.Pay && t.To() == desk && t.Cost() <= 5001_00 {
			check(signed.Sign(key))
		}
		check(order.Merge(&signed)) // once the copy has come back
		fmt.Println(order.Missing(), "more to sign")
	}

	transfer, err := order.Finish()
	check(err)
	outcomes, err := c.Submit(ctx, []ledger.Transfer{transfer}, client.Options{})
	check(err)
	fmt.Println(outcomes[0].Status)
	// Output:
	// 1 more to sign
	// 0 more to sign
	// confirmed
}

// A stolen phone's account is frozen, and the seizer moves its money to the owner's new address.
func Example_freezeAndSeize() {
	ctx, c := context.Background(), onAPaperNetworkWithPesos()
	issuer, freezer, seizer := ledger.DevIssuer(ledger.DevMXN), ledger.DevFreezer(ledger.DevMXN), ledger.DevSeizer(ledger.DevMXN)
	stolen, fresh := ledger.DevPesos(1).Address(), ledger.DevPesos(2).Address()

	wallet := c.NewPolicyWallet(freezer.Policy, ledger.DevMXN, nil, freezer.Signers[0])
	_, err := wallet.Send(ctx, client.Payment{Kind: ledger.Freeze, To: stolen}, client.Options{})
	check(err)
	payer := c.NewPolicyWallet(issuer.Policy, ledger.DevMXN, nil, issuer.Signers...)
	fmt.Println("payers are warned:", errors.Is(payer.Prepare(ctx, stolen), client.ErrReceiverFrozen))

	order, err := c.NewOrder(ctx, client.Draft{Policy: seizer.Policy, From: stolen, Payment: client.Payment{Kind: ledger.Seize, To: fresh}})
	check(err)
	check(errors.Join(order.Sign(seizer.Signers[0]), order.Sign(seizer.Signers[2])))
	seizure, err := order.Finish()
	check(err)
	_, err = c.Submit(ctx, []ledger.Transfer{seizure}, client.Options{})
	check(err)

	books, err := c.Statement(ctx, stolen, client.Period{})
	check(err)
	for _, m := range books.Movements {
		fmt.Println(m.Kind, "leaves", books.Currency.Format(m.Balance))
	}
	// Output:
	// payers are warned: true
	// received leaves 100.00 MXN
	// freeze leaves 100.00 MXN
	// seized leaves 20.00 MXN
}
