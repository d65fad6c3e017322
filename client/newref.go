package client

import (
	"cmp"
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

// NewRef returns a ref that no transfer can have had yet. Save it with the order. A wallet with the same keys pays such a ref
// without reading the account's earlier transfers, so it suits a machine with no store, and an account with a long past. Its
// text says from which block to look, under a MAC; a wallet that cannot verify the MAC takes the text for an ordinary name.
// Below rule version 4 it is an ordinary random text. It takes no request if the wallet has proven its account in the last minute.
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
	w.mu.Lock()
	defer w.mu.Unlock()
	key, err := w.deriveMintKey()
	if err != nil {
		return "", err
	}
	return once.Mint(w.client.Genesis().ChainID(), w.key, key, w.account.checkpoint(), random), nil
}

// IsNewRef reports whether a text has the form and the checksum of those that NewRef gives for the wallet's account on this
// network, under rule version 4. It detects damage, and not forgery.
func (w *Wallet) IsNewRef(text string) bool {
	return once.LooksMinted(w.client.Genesis().ChainID(), w.key, text)
}

// deriveMintKey calls the signers once in a wallet's life. Ed25519 is deterministic, so each wallet with the same signers gets
// the same key. One whose signer is randomized believes only its own texts. The caller holds w.mu.
func (w *Wallet) deriveMintKey() (once.MintKey, error) {
	if w.mintKey != nil {
		return *w.mintKey, nil
	} else if w.badKey != nil || w.signers == nil {
		return once.MintKey{}, cmp.Or(w.badKey, errKeyless)
	}
	message := once.MintKeyMessage(w.client.Genesis().ChainID(), w.key)
	var signatures [][]byte
	for _, signer := range w.signers[:max(w.policy.Needed, 1)] {
		key, _ := ledger.AccountOf(signer) // badKey has its error
		signature, err := ledger.SignWith(signer, key, message)
		if err != nil {
			return once.MintKey{}, err
		}
		signatures = append(signatures, signature[:])
	}
	w.mintKey = new(once.NewMintKey(signatures))
	return *w.mintKey, nil
}

// readMinted gives an order the checkpoint in its text, if the wallet's keys put it there. The caller holds w.mu.
func (w *Wallet) readMinted(o *order) error {
	if !w.IsNewRef(o.text) || w.signers == nil {
		return nil
	}
	key, err := w.deriveMintKey()
	if err != nil {
		return err
	}
	if at, isMinted := once.MintedAt(w.client.Genesis().ChainID(), w.key, key, o.text); isMinted {
		o.Naming, o.Clear, o.isClear = once.Minted, at, true
	}
	return nil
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
