// Command replica is a user's program, written from the guide to replicas of 72e50e95. It must build unchanged against every later client.
//
//	replica DATABASE_URL pay REF           pays the till, and prints the transfer's id
//	replica DATABASE_URL credit REF PLAN   credits the till's deposits until it has this one; 72e50e95 takes a name for the plan
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/ledger"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	genesis := must(ledger.ParseGenesis(must(os.ReadFile(os.Getenv("QUILLWAY_GENESIS")))))
	c := must(client.New(client.Config{Gateways: strings.Split(os.Getenv("QUILLWAY_GATEWAYS"), ","), Genesis: genesis}))
	pool, key, till, ref := must(pgxpool.New(ctx, os.Args[1])), ledger.DevKey(44), ledger.KeyOf(ledger.DevKey(45)), os.Args[3]

	if os.Args[2] == "pay" {
		account := must(postgres.Open(ctx, pool, c, ledger.KeyOf(key)))
		go func() {
			log.Fatal(account.Pay(ctx, func(s client.Store) *client.Wallet { return c.NewWallet(key, s) }))
		}()
		result := must(account.Send(ctx, postgres.Order{Ref: ref, To: till, Amount: 250, Memo: []byte(ref)}))
		if result.Status != client.Confirmed {
			log.Fatal("the order is ", result.Status, ": ", result.Reason)
		}
		fmt.Println(result.ID)
		return
	}

	account := must(postgres.Open(ctx, pool, c, till))
	go func() {
		for ; ; time.Sleep(time.Second) {
			log.Print(account.Receive(ctx, os.Args[4], client.Confirmed, func(ctx context.Context, tx pgx.Tx, r *client.Receipt) error {
				_, err := tx.Exec(ctx, "INSERT INTO credits (ref) VALUES ($1)", string(r.Transfer.Memo()))
				return err
			}))
		}
	}()
	for must(pool.Exec(ctx, "SELECT FROM credits WHERE ref = $1", ref)).RowsAffected() == 0 {
		time.Sleep(20 * time.Millisecond)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
