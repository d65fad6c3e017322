package main

import (
	"context"
	"flag"
	"fmt"
	"os"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/node/service"
)

// lineBytes is the size of a line of the books: the cursor, the id and the amount, padded with spaces.
const lineBytes = 128

// creditInGo is a service that credits deposits until it is killed. One write saves a credit and its cursor.
func creditInGo(ctx context.Context) error {
	path, status := flag.Arg(0), client.Status(flag.Arg(1))
	genesis, err := service.LoadGenesis(flag.Arg(4))
	if err != nil {
		return err
	}
	c, err := client.New(client.Config{Gateways: []string{flag.Arg(2)}, Base: client.BaseNode{URL: flag.Arg(3)}, Genesis: genesis})
	if err != nil {
		return err
	}
	cursor := client.Cursor{ChainID: genesis.ChainID()}
	if data, _ := os.ReadFile(path); len(data) > 0 {
		_, _ = fmt.Sscan(string(data[len(data)-lineBytes:]), &cursor.Height, &cursor.Index, &cursor.Known, &cursor.Balance, &cursor.Nonce)
	}
	books, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	for receipt, err := range c.Incoming(ctx, desk, cursor, status) {
		if err != nil {
			return err
		}
		if !client.Status(receipt.Status()).Reached(status) {
			return fmt.Errorf("a deposit came while %s", receipt.Status())
		}
		cursor = receipt.Next()
		_, err = fmt.Fprintf(books, "%-*s\n", lineBytes-1, fmt.Sprint(cursor.Height, cursor.Index, cursor.Known, cursor.Balance, cursor.Nonce, receipt.ID, receipt.Transfer.Amount()))
		if err != nil {
			return err
		}
	}
	return nil
}
