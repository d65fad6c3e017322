package client_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// Every `quillway send` opens its account's store.
func BenchmarkOpeningAStoreOf100000Payments(b *testing.B) {
	path, records := filepath.Join(b.TempDir(), "store"), make([]client.Record, 100_000)
	transfer := ledger.Payment{To: shop, Amount: 5, Memo: []byte("invoice 1042")}.Sign(ledger.Hash{}, ledger.DevKey(0))
	for i := range records {
		records[i] = client.Record{Ref: fmt.Sprint("order-", i), Transfer: transfer}
	}
	store := must(client.OpenFileStore(b.Context(), path))
	must(0, store.Save(records))
	must(0, store.Close())
	for b.Loop() {
		must(0, must(client.OpenFileStore(b.Context(), path)).Close())
	}
}

// So does its book, if the account has paid a named ref.
func BenchmarkOpeningABookOf100000Payments(b *testing.B) {
	path, entries := filepath.Join(b.TempDir(), "store"), make([]client.Entry, 100_000)
	transfer := ledger.Payment{To: shop, Amount: 5, Memo: []byte("invoice 1042")}.Sign(ledger.Hash{}, ledger.DevKey(0))
	for i := range entries {
		entries[i] = client.Entry{Ref: ledger.NewUnnamedRef(), Transfer: transfer, Height: uint64(i)}
	}
	store := must(client.OpenFileStore(b.Context(), path))
	must(0, store.Book().Add(b.Context(), entries))
	must(0, store.Close())
	for b.Loop() {
		store := must(client.OpenFileStore(b.Context(), path))
		must(store.Book().From(b.Context(), 100_000))
		must(0, store.Close())
	}
}
