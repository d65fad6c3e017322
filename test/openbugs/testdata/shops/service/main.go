// One replica of a service, written as docs/services.md shows. service.mjs is its twin in TypeScript.
//
//	service pay             pays the orders of account $PAYER (1), and ends as the guide's does
//	service send SECONDS    sends the lines "REF<tab>AMOUNT[<tab>ADDRESS]", and prints "REF<tab>STATUS<tab>ID or reason"
//	service receive         credits the deposits of account $SHOP (2) to the table credits, and calls again after a failure
//	service reconcile [AMOUNT=REF...]  reconciles inside WithStore, naming the missing payments of those amounts
//	service skip            starts the shop's cursor from today's balance
//	service incoming FILE   prints each deposit's amount, as docs/wallets/receive.md shows, with its cursor in FILE
//	service account N       prints a devnet account's proven balance and nonce
//	service address N       prints its address
//
// $SIGN_MS is how long the key takes over a signature, as one in a key service does. $CREDIT_MS is how long a credit takes.
package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/ledger"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func number(text string) uint64 { return must(strconv.ParseUint(text, 10, 64)) }

func setting(name, usual string) uint64 { return number(cmp.Or(os.Getenv(name), usual)) }

type remoteKey struct{ key ed25519.PrivateKey }

func (k remoteKey) Public() crypto.PublicKey { return k.key.Public() }

func (k remoteKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	time.Sleep(time.Duration(setting("SIGN_MS", "0")) * time.Millisecond)
	return k.key.Sign(random, message, options)
}

func main() {
	ctx, genesis := context.Background(), must(ledger.ParseGenesis(must(os.ReadFile(os.Getenv("GENESIS")))))
	c := must(client.New(client.Config{Gateways: strings.Split(os.Getenv("GATEWAYS"), ","), Genesis: genesis, OnError: func(_ string, err error) { log.Print(err) }}))
	key, shop := ledger.DevKey(setting("PAYER", "1")), ledger.KeyOf(ledger.DevKey(setting("SHOP", "2")))
	open := func(address ledger.Key) *postgres.Account {
		account := must(postgres.Open(ctx, must(pgxpool.New(ctx, os.Getenv("DATABASE_URL"))), c, address))
		account.OnError = func(err error) { log.Print(err) }
		log.Print("opened")
		return account
	}
	switch os.Args[1] {
	case "pay":
		log.Fatal("Pay ended: ", open(ledger.KeyOf(key)).Pay(ctx, func(store client.Store) *client.Wallet {
			wallet := c.NewWallet(remoteKey{key}, store)
			wallet.LimitFee(100)
			return wallet
		}))
	case "send":
		account := open(ledger.KeyOf(key))
		var orders []postgres.Order
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			cells := append(strings.Split(lines.Text(), "\t"), shop.Address())
			orders = append(orders, postgres.Order{Ref: cells[0], Amount: number(cells[1]), Memo: []byte(os.Getenv("MEMO")), To: must(ledger.ParseAddress(cells[2]))})
		}
		ctx, cancel := context.WithTimeout(ctx, time.Duration(number(os.Args[2]))*time.Second)
		defer cancel()
		for i, result := range must(account.SendAll(ctx, orders)) {
			if result.Status == client.Confirmed {
				result.Reason = result.ID.String()
			}
			fmt.Printf("%s\t%s\t%s\n", orders[i].Ref, result.Status, result.Reason)
		}
	case "receive":
		for account := open(shop); ; time.Sleep(200 * time.Millisecond) {
			log.Print(account.Receive(ctx, "deposits", client.Confirmed, func(ctx context.Context, tx pgx.Tx, r *client.Receipt) error {
				_, err := tx.Exec(ctx, "INSERT INTO public.credits SELECT $1, $2 FROM pg_sleep($3)",
					r.ID.String(), r.Transfer.Amount(), float64(setting("CREDIT_MS", "0"))/1000)
				return err
			}))
		}
	case "reconcile":
		must(0, open(ledger.KeyOf(key)).WithStore(ctx, func(ctx context.Context, store client.Store) error {
			wallet := c.NewWallet(key, store)
			behind, ok := errors.AsType[*client.StoreBehindError](wallet.CheckStore(ctx))
			if !ok {
				return errors.New("the store is not behind")
			}
			var paid []client.Record
			for _, o := range must(wallet.Missing(ctx, behind)) {
				for _, pair := range os.Args[2:] {
					if amount, ref, _ := strings.Cut(pair, "="); number(amount) == o.Transfer.Amount() {
						paid = append(paid, client.Record{Ref: ref, Transfer: o.Transfer})
					}
				}
			}
			return cmp.Or(wallet.Reconcile(ctx, behind, paid), wallet.CheckStore(ctx))
		}))
	case "skip":
		must(0, open(shop).Skip(ctx, "deposits", must(c.Account(ctx, shop)).Next()))
	case "incoming":
		var cursor client.Cursor
		if saved, err := os.ReadFile(os.Args[2]); err == nil {
			must(0, json.Unmarshal(saved, &cursor))
		}
		for receipt, err := range c.Incoming(ctx, shop, cursor, client.Confirmed) {
			must(0, os.WriteFile(os.Args[2], must(json.Marshal(must(receipt, err).Next())), 0o600))
			fmt.Println(receipt.Transfer.Amount())
		}
	case "account":
		account := must(c.Account(ctx, ledger.KeyOf(ledger.DevKey(number(os.Args[2])))))
		fmt.Println(account.Balance, account.Nonce)
	case "address":
		for _, n := range os.Args[2:] {
			fmt.Println(ledger.KeyOf(ledger.DevKey(number(n))).Address())
		}
	}
}
