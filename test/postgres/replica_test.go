package postgres_test

import (
	"context"
	"crypto"
	"encoding/json"
	"io"
	"log"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/ledger"
)

// A replica is a process that pays orders of 500 to a shop, and credits the shop's deposits. It reads commands and
// writes replies, as lines of JSON. It tries each order once. sdk/typescript/test/replica.ts is its twin.
type command struct {
	Pay       []string `json:"pay,omitempty"` // refs, each also its payment's memo
	Receive   bool     `json:"receive,omitempty"`
	Trap      *trap    `json:"trap,omitempty"`
	SigningMs int64    `json:"signing_ms,omitempty"`
}

// A trap has a replica send itself a signal, the next time that it comes to a place.
type trap struct {
	At     string         `json:"at"`
	Signal syscall.Signal `json:"signal"`
}

const (
	signing   = "signing"   // it has the lock and a nonce, and has saved nothing
	saved     = "saved"     // it has saved a transfer, and not sent it
	crediting = "crediting" // it has written a credit, and not committed it
)

type reply struct {
	Event  string        `json:"event,omitempty"` // ready or trapped
	Ref    string        `json:"ref,omitempty"`
	Status client.Status `json:"status,omitempty"`
	ID     string        `json:"id,omitempty"`
	Error  string        `json:"error,omitempty"`
}

const amount = 500

// goReplica is its own signer and store, so that it can spring its traps.
type goReplica struct {
	crypto.Signer
	*postgres.Store
	trap      atomic.Pointer[trap]
	signingMs atomic.Int64
	saying    sync.Mutex
}

func (r *goReplica) say(what reply) {
	r.saying.Lock()
	defer r.saying.Unlock()
	must(0, json.NewEncoder(os.Stdout).Encode(what))
}

func (r *goReplica) pass(place string) {
	if t := r.trap.Load(); t != nil && t.At == place && r.trap.CompareAndSwap(t, nil) {
		resumed := make(chan os.Signal, 1)
		signal.Notify(resumed, syscall.SIGCONT)
		r.say(reply{Event: "trapped"})
		must(0, syscall.Kill(os.Getpid(), t.Signal))
		<-resumed // the signal may take a moment to reach this thread
	}
}

func (r *goReplica) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	r.pass(signing)
	time.Sleep(time.Duration(r.signingMs.Load()) * time.Millisecond)
	return r.Signer.Sign(random, message, options)
}

func (r *goReplica) Lock(ctx context.Context, nonce uint64, last ledger.Transfer) (client.Lock, []ledger.Transfer, error) {
	lock, news, err := r.Store.Lock(ctx, nonce, last)
	return trappedLock{lock, r}, news, err
}

type trappedLock struct {
	client.Lock
	replica *goReplica
}

func (l trappedLock) Save(records []client.Record) error {
	err := l.Lock.Save(records)
	if err == nil {
		l.replica.pass(saved)
	}
	return err
}

func runGoReplica() {
	ctx := context.Background()
	genesis := must(ledger.ParseGenesis(must(os.ReadFile(os.Getenv("GENESIS")))))
	patience := must(time.ParseDuration(os.Getenv("PATIENCE_MS") + "ms"))
	c := must(client.New(client.Config{Gateways: strings.Split(os.Getenv("GATEWAYS"), ","), Genesis: genesis, Patience: patience}))
	key, shop := ledger.DevKey(must(strconv.ParseUint(os.Getenv("PAYER"), 10, 64))), dev(must(strconv.ParseUint(os.Getenv("SHOP"), 10, 64)))
	pool := must(pgxpool.New(ctx, os.Getenv("DATABASE_URL")+"&pool_max_conns=4"))
	open := func(account ledger.Key) *postgres.Store {
		for ; ; time.Sleep(100 * time.Millisecond) {
			store, err := postgres.Open(ctx, pool, genesis.ChainID(), account)
			if err == nil {
				return store
			}
			log.Print(err)
		}
	}
	r := &goReplica{Signer: key, Store: open(ledger.KeyOf(key))}
	wallet := c.NewWallet(r, r)
	r.say(reply{Event: "ready"})
	for commands := json.NewDecoder(os.Stdin); commands.More(); {
		var next command
		must(0, commands.Decode(&next))
		if next.Trap != nil {
			r.trap.Store(next.Trap)
		}
		if next.SigningMs > 0 {
			r.signingMs.Store(next.SigningMs)
		}
		if next.Receive {
			go func() { r.receive(ctx, c, open(shop)) }()
		}
		if next.Pay != nil {
			go r.pay(ctx, wallet, shop, next.Pay)
		}
	}
}

func (r *goReplica) pay(ctx context.Context, wallet *client.Wallet, shop ledger.Key, refs []string) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var payments []client.Payment
	for _, ref := range refs {
		payments = append(payments, client.Payment{Ref: ref, To: shop, Amount: amount, Memo: []byte(ref)})
	}
	outcomes, err := wallet.SendAll(ctx, payments, client.Options{})
	for i, ref := range refs {
		if err != nil {
			r.say(reply{Ref: ref, Error: err.Error()})
		} else {
			r.say(reply{Ref: ref, Status: outcomes[i].Status, ID: outcomes[i].ID.String()})
		}
	}
}

func (r *goReplica) receive(ctx context.Context, c *client.Client, deposits *postgres.Store) {
	for ; ; time.Sleep(100 * time.Millisecond) {
		log.Print(deposits.Receive(ctx, c, "credits", client.Confirmed, func(ctx context.Context, tx pgx.Tx, receipt *client.Receipt) error {
			_, err := tx.Exec(ctx, "INSERT INTO credits (memo) VALUES ($1)", string(receipt.Transfer.Memo()))
			if err == nil {
				r.pass(crediting)
			}
			return err
		}))
	}
}
