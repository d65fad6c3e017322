package ledger_test

import (
	"fmt"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// A transfer can be signed on a machine with no network, and its bytes sent from anywhere.
func ExamplePayment_Sign() {
	chainID := ledgertest.NewSigners(0, 1).Genesis().ChainID() // a real genesis comes from ParseGenesis
	payment := ledger.Payment{To: ledger.KeyOf(ledger.DevKey(2)), Amount: 250, Nonce: 0, Tag: ledger.NewTag()}
	wire := payment.Sign(chainID, ledger.DevKey(1))

	transfer, err := ledger.ParseTransfer(wire)
	fmt.Println(len(wire), "bytes pay", transfer.Amount(), err)
	fmt.Println("valid on this chain:", transfer.Verify(chainID))
	fmt.Println("valid on another:", transfer.Verify(ledger.Hash{1}))
	// Output:
	// 170 bytes pay 250 <nil>
	// valid on this chain: true
	// valid on another: false
}

// An address has a checksum, so a mistyped one is refused.
func ExampleParseAddress() {
	address := ledger.KeyOf(ledger.DevKey(1)).Address()
	key, err := ledger.ParseAddress(address)
	fmt.Println(key == ledger.KeyOf(ledger.DevKey(1)), err)

	_, err = ledger.ParseAddress(address[:20] + address[21:])
	fmt.Println("refused:", err != nil)
	// Output:
	// true <nil>
	// refused: true
}

// A receipt is checked with the genesis alone. Whoever hands it over need not be trusted.
func ExampleVerifier_Receipt() {
	genesis, saved := aSavedReceipt()

	receipt, err := ledger.ParseReceipt(saved)
	if err != nil {
		panic(err)
	}
	proven, err := ledger.NewVerifier(genesis).Receipt(receipt)
	if err != nil {
		panic(err)
	}
	fmt.Println(proven.Transfer.Amount(), "is", proven.Status(), "in block", proven.Height)

	payment := receipt.Transfer.Payment()
	payment.Amount = 25_000
	receipt.Transfer = payment.Sign(genesis.ChainID(), ledger.DevKey(1))
	_, err = ledger.NewVerifier(genesis).Receipt(receipt)
	fmt.Println("a larger amount is refused:", err != nil)
	// Output:
	// 250 is confirmed in block 1
	// a larger amount is refused: true
}

// aSavedReceipt stands in for a gateway, whose GET /v1/transfers/{id}/receipt gives the same bytes in hex.
func aSavedReceipt() (*ledger.Genesis, []byte) {
	signers := ledgertest.NewSigners(0, 1, 1, 1)
	genesis := signers.Genesis()
	transfer := ledger.Payment{To: ledger.KeyOf(ledger.DevKey(2)), Amount: 250}.Sign(genesis.ChainID(), ledger.DevKey(1))
	signed := signers.Sign(genesis.ChainID(), signers.Next(genesis.Tip(), transfer).Head)
	receipt := ledger.Receipt{Transfer: transfer, Header: signed.Header, Certificate: signed.Certificate}
	return genesis, receipt.Bytes()
}
