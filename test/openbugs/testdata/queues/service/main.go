// One replica of a service, written as docs/services.md shows. service.mjs is its twin in TypeScript.
//
//	service pay             pays the orders of the account
//	service send SECONDS    sends the JSON lines of its input in one call, and prints a line of JSON for each
//	service talk SECONDS    the same, but each line is sent once the one before has its result
//	service cursor          adds a cursor at the beginning, and prints its plan
//	service receive PLAN    credits deposits to the table credits, and calls again after a failure
//	service address N...    prints the addresses of a devnet's keys
//
// The account is the devnet's key $KEY, in the currency $CURRENCY. With $POLICY, as in "1:204,205", it is that policy's.
// With $ACCOUNT it is that address, whose spender the key is. $READERS, as in "300-340", are more keys that it reads with.
package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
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

func devAddress(n uint64) ledger.Key { return ledger.KeyOf(ledger.DevKey(n)) }

// An address is its text, or the number of a devnet's key.
func addressOf(text string) ledger.Key {
	if n, err := strconv.ParseUint(text, 10, 64); err == nil {
		return devAddress(n)
	}
	return must(ledger.ParseAddress(text))
}

type line struct {
	Ref, To, Kind, Memo string
	Amount, Seconds     uint64
	Number              uint8  // of a hold's pocket, whose payee is To and whose taker is the payee
	Spender             uint64 // the key that a rekey names. To is then the number of the master's key
	ExpiresAt           time.Time
	ExpiresInMs         int64
	ExpiresAtMs         int64
	EvenIfFrozen        bool
}

var kinds = map[string]ledger.TransferKind{"admit": ledger.Admit, "freeze": ledger.Freeze, "unfreeze": ledger.Unfreeze, "hold": ledger.Hold, "rekey": ledger.Rekey}

func main() {
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	if os.Args[1] == "address" {
		for _, n := range os.Args[2:] {
			fmt.Println(addressOf(n).Address())
		}
		return
	}
	ctx, genesis := context.Background(), must(ledger.ParseGenesis(must(os.ReadFile(os.Getenv("GENESIS")))))
	config := client.Config{Gateways: strings.Split(os.Getenv("GATEWAYS"), ","), Genesis: genesis}
	if base := os.Getenv("BASE"); base != "" {
		config.Base = client.BaseNode{URL: base}
	}
	c := must(client.New(config))
	key := ledger.DevKey(number(cmp.Or(os.Getenv("KEY"), "1")))
	address, policy := ledger.KeyOf(key), ledger.Policy{}
	if needed, keys, ok := strings.Cut(os.Getenv("POLICY"), ":"); ok {
		var all []ledger.Key
		for n := range strings.SplitSeq(keys, ",") {
			all = append(all, devAddress(number(n)))
		}
		policy = must(ledger.NewPolicy(int(number(needed)), all...))
		address = policy.Address(0)
	} else if text := os.Getenv("ACCOUNT"); text != "" {
		address, policy = addressOf(text), ledger.SoleKey(address)
	}
	if os.Args[1] == "whoami" {
		fmt.Println(address.Address())
		return
	}
	account := must(postgres.Open(ctx, must(pgxpool.New(ctx, os.Getenv("DATABASE_URL"))), c, address))
	account.OnError = func(err error) { log.Print(err) }
	log.Print("opened")

	orderOf := func(text []byte) postgres.Order {
		var l line
		must(0, json.Unmarshal(text, &l))
		o := postgres.Order{Ref: l.Ref, To: addressOf(l.To), Amount: l.Amount, Memo: []byte(l.Memo), Kind: kinds[l.Kind], ExpiresAt: l.ExpiresAt, EvenIfFrozen: l.EvenIfFrozen}
		if l.ExpiresInMs != 0 {
			o.ExpiresAt = time.Now().Add(time.Duration(l.ExpiresInMs) * time.Millisecond)
		} else if l.ExpiresAtMs != 0 {
			o.ExpiresAt = time.UnixMilli(l.ExpiresAtMs)
		}
		switch o.Kind {
		case ledger.Hold:
			o.Pocket, o.HoldFor = &ledger.Pocket{Home: address, Payee: o.To, Takers: ledger.SoleKey(o.To), Number: l.Number}, time.Duration(l.Seconds)*time.Second
			o.To = ledger.Key{}
		case ledger.Rekey:
			change := must(c.NewKeyOrder(ctx, ledger.KeyChange{Account: o.To, Spender: ledger.SoleKey(devAddress(l.Spender))}, ledger.SoleKey(o.To)))
			must(0, change.Sign(ledger.DevKey(number(l.To))))
			o.Approval = must(change.Finish())
		}
		return o
	}
	send := func(orders ...postgres.Order) {
		ctx, cancel := context.WithTimeout(ctx, time.Duration(number(os.Args[2]))*time.Second)
		defer cancel()
		for i, r := range must(account.SendAll(ctx, orders)) {
			fmt.Printf("%s\n", must(json.Marshal(map[string]any{"ref": orders[i].Ref, "status": r.Status, "reason": r.Reason, "id": r.ID, "height": r.Height})))
		}
	}

	switch lines := bufio.NewScanner(os.Stdin); os.Args[1] {
	case "pay":
		log.Fatal("Pay ended: ", account.Pay(ctx, func(store client.Store) *client.Wallet {
			wallet := c.NewWallet(key, store)
			if !policy.IsZero() {
				wallet = c.NewAccountWallet(address, policy, store, key)
			}
			wallet.LimitFee(number(cmp.Or(os.Getenv("MAX_FEE"), "1000")))
			return wallet
		}))
	case "send":
		var orders []postgres.Order
		for lines.Scan() {
			orders = append(orders, orderOf(lines.Bytes()))
		}
		send(orders...)
	case "talk":
		for lines.Scan() {
			send(orderOf(lines.Bytes()))
		}
	case "cursor":
		fmt.Println(must(account.AddCursor(ctx, "deposits", client.Cursor{})))
	case "receive":
		must(0, c.ReadAs(client.Reader{Signer: key}))
		if first, last, ok := strings.Cut(os.Getenv("READERS"), "-"); ok {
			for n := number(first); n <= number(last); n++ {
				must(0, c.ReadAs(client.Reader{Signer: ledger.DevKey(n)}))
			}
		}
		for wait := client.Status(cmp.Or(os.Getenv("WAIT"), "confirmed")); ; time.Sleep(200 * time.Millisecond) {
			log.Print(account.Receive(ctx, os.Args[2], wait, func(ctx context.Context, tx pgx.Tx, r *client.Receipt) error {
				_, err := tx.Exec(ctx, "INSERT INTO credits VALUES ($1, $2, $3)", r.ID.String(), r.Transfer.Amount(), string(r.Transfer.Memo()))
				return err
			}))
		}
	}
}
