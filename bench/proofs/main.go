// Command proofs writes what a gateway of an old network gives a wallet, for `npm run measure` in sdk/typescript to
// time. The network has 200 signers of equal weight, who all sign. It also times the Go client's checks.
//
//	go run ./bench/proofs FOLDER
package main

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("name the folder to write to")
	}
	if err := run(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func run(folder string) error {
	network := clienttest.New(ledgertest.NewSigners(0, slices.Repeat([]uint64{1}, 200)...))
	genesis, err := json.Marshal(network.Genesis)
	if err := errors.Join(err, os.MkdirAll(folder, 0o755), os.WriteFile(filepath.Join(folder, "genesis.json"), genesis, 0o644)); err != nil {
		return err
	}
	var knowledge []byte
	for nonce, name := range []string{"first-day", "new", "saved"} {
		if name == "new" {
			network.Age(100, 12, 10)
		}
		transfer := ledger.Payment{To: ledger.Key{1}, Amount: 1, Nonce: uint64(nonce)}.Sign(network.Genesis.ChainID(), ledger.DevKey(0))
		network.Seal(transfer)
		knowledge, err = check(network, transfer, knowledge, filepath.Join(folder, name+".json"))
		if err != nil {
			return err
		}
	}
	return nil
}

// check has a new verifier with some saved knowledge check a transfer's receipt, which it writes to a file.
func check(network *clienttest.Network, transfer ledger.Transfer, saved []byte, file string) (knowledge []byte, err error) {
	genesis := new(ledger.Genesis) // a copy whose keys have not been unpacked yet
	err = codec.Decode(codec.Encode(network.Genesis), genesis)
	id, verifier, began := transfer.ID(genesis.ChainID()), ledger.NewVerifier(genesis), time.Now()
	if saved != nil {
		err = errors.Join(err, verifier.Restore(saved))
	}
	restoring, served := time.Since(began), httptest.NewRecorder()
	network.ServeHTTP(served, httptest.NewRequest(http.MethodGet, fmt.Sprintf("/v1/transfers/%s/receipt?known_signers=%s", id, verifier.KnownSigners()), nil))
	reply := api.Receipt{}
	err = errors.Join(err, json.Unmarshal(served.Body.Bytes(), &reply))

	began = time.Now()
	data, hexErr := hex.DecodeString(reply.Receipt)
	receipt, parseErr := ledger.ParseReceipt(data)
	if err := errors.Join(err, hexErr, parseErr); err != nil {
		return nil, err
	}
	_, err = verifier.Receipt(receipt)
	fmt.Printf("%s: a receipt of %d bytes, which Go checks in %d ms\n", filepath.Base(file), len(data), (restoring + time.Since(began)).Milliseconds())
	reply.ID = id.String()
	text, jsonErr := json.Marshal(reply)
	return verifier.Knowledge(), errors.Join(err, jsonErr, os.WriteFile(file, text, 0o644))
}
