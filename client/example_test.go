package client_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// onAPaperNetwork returns a client that needs no running network. A real Config has your gateways' URLs, the
// genesis from ledger.ParseGenesis, and no HTTP.
func onAPaperNetwork() *client.Client {
	network := clienttest.New(nil)
	c, err := client.New(client.Config{Gateways: []string{network.Gateway(nil).URL}, Genesis: network.Genesis, HTTP: network.HTTP()})
	if err != nil {
		panic(err)
	}
	return c
}

func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	folder, _ := os.MkdirTemp("", "wallet") // a real wallet keeps its store for good
	defer os.RemoveAll(folder)
	store, err := client.OpenFileStore(ctx, filepath.Join(folder, "payments.jsonl"))
	if err != nil {
		panic(err)
	}
	defer store.Close()
	wallet := onAPaperNetwork().NewWallet(ledger.DevKey(1), store)
	order := client.Payment{Ref: "order-1042", To: ledger.KeyOf(ledger.DevKey(2)), Amount: 250}

	for range 2 { // ordering a ref again only finds out what became of it
		outcome, err := wallet.Send(ctx, order, client.Options{})
		switch {
		case err != nil:
			fmt.Println("nothing was sent:", err)
		case outcome.Paid():
			fmt.Println("paid in block", outcome.Height)
		case outcome.Status == client.Rejected:
			fmt.Println("it can never be paid:", outcome.Reason)
		default:
			fmt.Println("still possible; order the same ref again later")
		}
	}
	// Output:
	// paid in block 1
	// paid in block 1
}

func ExampleWallet_Prepare() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	wallet, shop := onAPaperNetwork().NewWallet(ledger.DevKey(1), nil), ledger.KeyOf(ledger.DevKey(2))

	// The person opens the form. If this fails, Send does the same work, and says why.
	go func() { _ = wallet.Prepare(ctx, shop) }()

	// The person presses Pay.
	outcome, err := wallet.Send(ctx, client.Payment{To: shop, Amount: 250}, client.Options{})
	fmt.Println(outcome.Status, err)
	// Output: confirmed <nil>
}

func ExampleConfig_onError() {
	network := clienttest.New(nil)
	c, _ := client.New(client.Config{
		Gateways: []string{"http://down", network.Gateway(nil).URL}, Genesis: network.Genesis, HTTP: network.HTTP(),
		OnError: func(gateway string, _ error) { fmt.Println(gateway, "failed; still trying") },
	})
	account, _ := c.Account(context.Background(), ledger.KeyOf(ledger.DevKey(1)))
	fmt.Println(account.Balance)
	// Output:
	// http://down failed; still trying
	// 1000000
}

func ExampleClient_Incoming() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	c, shop := onAPaperNetwork(), ledger.KeyOf(ledger.DevKey(2))
	_, _ = c.NewWallet(ledger.DevKey(1), nil).Send(ctx, client.Payment{To: shop, Amount: 250, Memo: []byte("invoice 77")}, client.Options{})

	var cursor client.Cursor // from your database
	for receipt, err := range c.Incoming(ctx, shop, cursor, client.Confirmed) {
		if err == nil {
			// In one transaction: add the credit, and save the cursor.
			cursor = receipt.Next()
			fmt.Printf("%d for %s; go on from block %d, index %d, with the balance %d\n",
				receipt.Transfer.Amount(), receipt.Transfer.Memo(), cursor.Height, cursor.Index, cursor.Balance)
		}
		break // a real service stays in the loop
	}
	// Output: 250 for invoice 77; go on from block 1, index 1, with the balance 1000250
}
