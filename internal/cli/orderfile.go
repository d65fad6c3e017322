package cli

import (
	"crypto"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tallyport/quillway/ledger"
)

// A cosigned is a file that collects signatures.
type cosigned interface {
	json.Marshaler
	ChainID() ledger.Hash
	ID() ledger.Hash
	Signers() []ledger.Key
	Missing() int
	Sign(signer crypto.Signer) error
}

// An orderFile collects signatures for one transfer, both legs of an exchange, or a payout.
type orderFile interface {
	cosigned
	json.Unmarshaler
	preview() []ledger.Transfer
	finish() ([]ledger.Transfer, error)
	merge(other orderFile) error
}

var errMixedOrders = errors.New("those are different orders, since only one is an exchange or a payout")

type singleOrder struct{ *ledger.Order }

func (o singleOrder) preview() []ledger.Transfer { return []ledger.Transfer{o.Preview()} }

func (o singleOrder) finish() ([]ledger.Transfer, error) {
	t, err := o.Finish()
	return []ledger.Transfer{t}, err
}

func (o singleOrder) merge(other orderFile) error {
	if single, ok := other.(singleOrder); ok {
		return o.Merge(single.Order)
	}
	return errMixedOrders
}

type tradeOrder struct{ *ledger.Trade }

func (o tradeOrder) preview() []ledger.Transfer { return new(o.Preview())[:] }

func (o tradeOrder) finish() ([]ledger.Transfer, error) {
	legs, err := o.Finish()
	return legs[:], err
}

func (o tradeOrder) merge(other orderFile) error {
	if trade, ok := other.(tradeOrder); ok {
		return o.Merge(trade.Trade)
	}
	return errMixedOrders
}

func encodeOrder(order cosigned) []byte {
	data, _ := json.MarshalIndent(order, "", "  ") // it holds only text
	return append(data, '\n')
}

func parseOrder(data []byte) (orderFile, error) {
	var fields map[string]json.RawMessage
	var order orderFile = singleOrder{new(ledger.Order)}
	if json.Unmarshal(data, &fields) == nil && fields["legs"] != nil {
		if fields["unsigned"] != nil { // another program could have shown its approver the other one
			return nil, errors.New("not an order: it has both a transfer and an exchange")
		}
		order = tradeOrder{new(ledger.Trade)}
	} else if fields["parts"] != nil {
		order = payoutOrder{new(ledger.Payout)}
	}
	return order, order.UnmarshalJSON(data)
}

func checkChain(chainID ledger.Hash, genesis *ledger.Genesis) error {
	if chainID != genesis.ChainID() {
		return fmt.Errorf("it is for chain %s, and this is chain %s", chainID.Short(), genesis.ChainID().Short())
	}
	return nil
}

// readOrder merges copies of one order, which must be for this chain.
func readOrder(genesis *ledger.Genesis, paths []string) (merged orderFile, err error) {
	for _, path := range paths {
		merged, err = readDocument(path, func(data []byte) (orderFile, error) {
			order, err := parseOrder(data)
			if err != nil {
				return nil, err
			}
			if err := checkChain(order.ChainID(), genesis); err != nil {
				return nil, err
			}
			if merged != nil {
				err = order.merge(merged)
			}
			return order, err
		})
		if err != nil {
			return nil, err
		}
	}
	return merged, nil
}
