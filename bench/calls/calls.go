package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

func errorOf[T any](_ T, err error) error { return err }

// count reads a stream until its items weigh so much.
func count[T any](stream iter.Seq2[T, error], left int, weight func(T) int) error {
	for item, err := range stream {
		if err != nil {
			return err
		}
		if left -= weight(item); left <= 0 {
			return nil
		}
	}
	return errors.New("the stream ended")
}

// inGo returns the id of one of the payments.
func (t *trial) inGo(ctx context.Context, c *client.Client) ledger.Hash {
	payer, payee := ledger.KeyOf(ledger.DevKey(t.payer)), ledger.KeyOf(ledger.DevKey(t.payer+1))
	payments := make([]client.Payment, t.payments)
	for i := range payments {
		payments[i] = client.Payment{Ref: fmt.Sprint("order-", i), To: payee, Amount: uint64(1 + i%977), Memo: fmt.Append(nil, "invoice ", i)}
	}
	withWallet := func(name, file string, call func(*client.Wallet) error) {
		t.time("go "+name, func() error {
			store, err := client.OpenFileStore(ctx, filepath.Join(t.dir, fmt.Sprint(file, t.payer)))
			if err != nil {
				return err
			}
			defer store.Close()
			return call(c.NewWallet(ledger.DevKey(t.payer), store))
		})
	}
	var start client.BlockCursor
	var paid client.Outcome
	t.time("go Tip", func() (err error) { start, err = c.Tip(ctx); return err })
	for _, name := range []string{"SendAll", "SendAll again"} {
		withWallet(name, "store", func(w *client.Wallet) error {
			outcomes, err := w.SendAll(ctx, payments, client.Options{})
			if err != nil || slices.ContainsFunc(outcomes, func(o client.Outcome) bool { return !o.Paid() }) {
				return errors.Join(errors.New("not all were paid"), err)
			}
			paid = outcomes[len(outcomes)/2]
			return nil
		})
	}
	t.time("go Status", func() error { return errorOf(c.Status(ctx)) })
	t.time("go Settings", func() error { return errorOf(c.Settings(ctx)) })
	t.time("go Account", func() error { return errorOf(c.Account(ctx, payer)) })
	t.time("go History", func() error { return errorOf(c.History(ctx, payer, client.HistoryQuery{Limit: 1000})) })
	t.time("go History by memo", func() error { return errorOf(c.History(ctx, payer, client.HistoryQuery{Memo: payments[1].Memo})) })
	t.time("go Receipt", func() error { return errorOf(c.Receipt(ctx, paid.ID, "")) })
	t.time("go Lookup", func() error { return errorOf(c.Lookup(ctx, paid.ID)) })
	t.time("go Check", func() error { return errorOf(c.Check(ctx, paid.Transfer)) })
	t.time("go Statement", func() error { return errorOf(c.Statement(ctx, payer, client.Period{})) })
	t.time("go Incoming", func() error {
		return count(c.Incoming(ctx, payee, client.Cursor{}, ""), t.payments, func(*client.Receipt) int { return 1 })
	})
	t.time("go Blocks", func() error {
		return count(c.Blocks(ctx, start, ""), t.payments, func(b *client.Block) int { return len(b.Transfers) })
	})
	t.time("go Events", func() error {
		weights := map[string]int{api.EventTransfer: 1}
		events := c.Events(ctx, client.Subscription{Accounts: []ledger.Key{payee}, From: start.Height})
		return count(events, t.payments, func(e client.Event) int { return weights[e.Name] })
	})
	withWallet("Send", "store", func(w *client.Wallet) error {
		return errorOf(w.Send(ctx, client.Payment{To: payee, Amount: 5}, client.Options{}))
	})
	withWallet("CheckStore, with no book", "empty", func(w *client.Wallet) error { return w.CheckStore(ctx) })
	return paid.ID
}
