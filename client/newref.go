package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// ErrNoRefs refuses what only a ledger with refs can do.
var ErrNoRefs = errors.New("the network has not switched to rule version 4")

// NewRef returns a ref that no transfer can have had yet. Save it with the order. A wallet pays such a ref without reading the
// account's earlier transfers, so it suits a machine with no store, and an account with a long past. Its text says from which
// block to look, so take it only from your own systems. Below rule version 4 it is an ordinary random text.
func (c *Client) NewRef(ctx context.Context, account ledger.Key) (string, error) {
	return c.newWallet(account, ledger.Policy{}, nil).NewRef(ctx)
}

// NewRef is Client.NewRef for the wallet's account. It takes no request if the wallet has proven that in the last minute.
func (w *Wallet) NewRef(ctx context.Context) (string, error) {
	since := time.Now().Add(-trustFor)
	if !w.wasReadSince(since) && !w.mustRemember(ctx, since) {
		if err := w.refreshIfVouched(ctx, since); err != nil && !errors.Is(err, ErrUnknownAccount) {
			return "", err
		}
	}
	var random [16]byte
	_, _ = rand.Read(random[:]) // it never fails
	if !w.usesRefs(ctx) {
		return fmt.Sprintf("ref-%x", random), nil
	}
	return once.Mint(w.client.Genesis().ChainID(), w.key, w.provenAccount().checkpoint(), random), nil
}

// IsNewRef reports whether a text is one that NewRef gave for the wallet's account on this network, under rule version 4.
func (w *Wallet) IsNewRef(text string) bool {
	_, isMinted := once.MintedAt(w.client.Genesis().ChainID(), w.key, text)
	return isMinted
}

// UsesRefs reports whether the ledger itself pays each ref once, as it does from rule version 4. It proves the account, unless the
// wallet knows that already. A payment that follows at once then takes no proof of its own.
func (w *Wallet) UsesRefs(ctx context.Context) (bool, error) {
	if w.usesRefs(ctx) {
		return true, nil
	}
	err := w.refreshIfVouched(ctx, time.Now())
	if w.readAhead.Store(err == nil); w.usesRefs(ctx) {
		return true, nil
	}
	return false, err
}

func (w *Wallet) needRefs(ctx context.Context) error {
	if usesRefs, err := w.UsesRefs(ctx); usesRefs || err != nil {
		return w.asRefusal(err)
	}
	return ErrNoRefs
}
