// Command wallet is a user's program, written from the wallet guide of 82e19f7. It must build unchanged against every later client.
//
//	wallet STORE REF
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

func main() {
	file, err := os.ReadFile(os.Getenv("QUILLWAY_GENESIS"))
	check(err)
	genesis, err := ledger.ParseGenesis(file)
	check(err)
	c, err := client.New(client.Config{Gateways: strings.Split(os.Getenv("QUILLWAY_GATEWAYS"), ","), Genesis: genesis})
	check(err)

	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	store, err := client.OpenFileStore(ctx, os.Args[1])
	check(err)
	defer store.Close()
	order := client.Payment{Ref: os.Args[2], To: ledger.KeyOf(ledger.DevKey(0)), Amount: 250}
	outcome, err := c.NewWallet(ledger.DevKey(1), store).Send(ctx, order, client.Options{})
	check(err)
	if !outcome.Paid() {
		log.Fatal("the payment is ", outcome.Status)
	}
	fmt.Printf("{\"id\": %q}\n", outcome.ID)
}

func check(err error) {
	if errors.Is(err, ledger.ErrUnknownRules) {
		log.Fatal("please update this app: ", err)
	} else if err != nil {
		log.Fatal(err)
	}
}
