package forger

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Receipt returns that of the payment in a forged block.
func (h *History) Receipt(height uint64) (*ledger.Receipt, error) {
	block, err := h.chain.Block(height)
	if err != nil {
		return nil, err
	}
	signed, err := h.chain.Signed(height)
	if err != nil {
		return nil, err
	}
	receipt := &ledger.Receipt{Transfer: block.Transfers[0], Header: signed.Header, Certificate: signed.Certificate}
	for _, at := range h.chain.SignerChanges() {
		change, err := h.chain.Signed(at)
		if err != nil {
			return nil, err
		}
		receipt.Switches = append(receipt.Switches, *change)
	}
	receipt.Switches = receipt.Switches.Below(height + 1)
	return receipt, nil
}

// Settle adds to a receipt the real base blocks that bury an anchor of its block. Nodes do not count such an
// anchor, but the base chain holds it all the same. It looks for one from a base height on.
func Settle(ctx context.Context, receipt *ledger.Receipt, source base.Source, from uint64) error {
	op := new(ledger.Anchor{Height: receipt.Header.Height, Hash: receipt.Header.Hash(), Certificate: receipt.Certificate}).Op()
	s := new(ledger.Settlement)
	for height := from; len(s.BaseHeaders) < ledger.FinalDepth; height++ {
		hash, err := source.HashAt(ctx, height)
		if err != nil {
			return err
		}
		raw, err := source.Block(ctx, hash)
		if err == nil && s.Transaction == nil {
			err = findCarrier(s, raw, op)
		}
		if err != nil {
			return err
		}
		if s.Transaction != nil {
			s.BaseHeaders, s.BaseTip = append(s.BaseHeaders, ledger.BaseHeader(raw)), hash
		}
	}
	receipt.Settlement = s
	return nil
}

// findCarrier fills in the transaction that carries an operation, if a base block has one.
func findCarrier(s *ledger.Settlement, rawBlock, op []byte) error {
	var block wire.MsgBlock
	err := block.Deserialize(bytes.NewReader(rawBlock))
	var ids []ledger.Hash
	for i, tx := range block.Transactions {
		var stripped bytes.Buffer
		err, ids = errors.Join(err, tx.SerializeNoWitness(&stripped)), append(ids, ledger.Hash(tx.TxHash()))
		if carried, _ := ledger.CarriedOp(stripped.Bytes()); bytes.Equal(carried, op) {
			s.Transaction, s.Position = stripped.Bytes(), uint32(i)
		}
	}
	if s.Transaction != nil {
		_, s.Path = ledger.BaseMerkle(ids, int(s.Position))
	}
	return err
}

// Gateway shows wallets one forged receipt, alone or in a bundle, and the Shop's balance at the history's tip.
// Among confirmed receipts it shows every forged one, since a wallet holds those to the balance.
func (h *History) Gateway(receipt *ledger.Receipt) (http.Handler, error) {
	account, tip, err := h.chain.ProveAccount(Shop)
	if err != nil {
		return nil, err
	}
	balance := &ledger.BalanceProof{Account: *account, Header: tip.Header, Certificate: tip.Certificate, Switches: receipt.Switches}
	bundle := &ledger.Bundle{Switches: receipt.Switches, Blocks: []ledger.BundledBlock{{
		Transfers: []ledger.Placed{{Transfer: receipt.Transfer}}, Header: receipt.Header, Certificate: receipt.Certificate, Settlement: receipt.Settlement,
	}}}
	confirmed := new(ledger.Bundle)
	for height := tip.Height + 1 - uint64(len(h.forged)); height <= tip.Height; height++ {
		r, err := h.Receipt(height)
		if err != nil {
			return nil, err
		}
		block := ledger.BundledBlock{Transfers: []ledger.Placed{{Transfer: r.Transfer}}, Header: r.Header, Certificate: r.Certificate}
		if tip.ChangesSigners() && height < tip.Height {
			if block.Retirement, err = h.chain.ProveHistory(height, tip.Height); err != nil {
				return nil, err
			}
		}
		confirmed.Blocks, confirmed.Switches = append(confirmed.Blocks, block), r.Switches
	}
	text := func(proof codec.Value) string { return hex.EncodeToString(codec.Encode(proof)) }
	mux := http.NewServeMux()
	for route, reply := range map[string]any{
		"/v1/transfers/{id}/receipt":      api.Receipt{Receipt: text(receipt)},
		"/v1/accounts/{address}":          api.Account{Proof: text(balance)},
		"/v1/accounts/{address}/receipts": api.Bundle{Bundle: text(bundle), NextHeight: receipt.Header.Height + 1},
	} {
		mux.HandleFunc(route, func(w http.ResponseWriter, request *http.Request) {
			reply := reply
			if request.URL.Query().Get("status") == api.Confirmed {
				reply = api.Bundle{Bundle: text(confirmed), NextHeight: tip.Height + 1}
			}
			_ = json.NewEncoder(w).Encode(reply) // the client has gone
		})
	}
	return mux, nil
}
