// A service that pays each order as it comes, with a ref and a deadline. Usage: shop STORE DEV_KEY DEV_RECEIVER COUNT GAP_MS DEADLINE_MS
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func number(arg int) uint64        { return must(strconv.ParseUint(os.Args[arg], 10, 64)) }
func millis(arg int) time.Duration { return time.Duration(number(arg)) * time.Millisecond }

func main() {
	genesis := must(ledger.ParseGenesis(must(os.ReadFile(os.Getenv("GENESIS")))))
	c := must(client.New(client.Config{Gateways: strings.Split(os.Getenv("GATEWAYS"), ","), Genesis: genesis}))
	store := must(client.OpenFileStore(context.Background(), os.Args[1]))
	defer store.Close()
	wallet, said := c.NewWallet(ledger.DevKey(number(2)), store), make([]byte, number(4))
	var calls sync.WaitGroup
	for i := range said {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), millis(6))
			defer cancel()
			o, err := wallet.Send(ctx, client.Payment{Ref: fmt.Sprint("order-", i), To: ledger.KeyOf(ledger.DevKey(number(3))), Amount: 1}, client.Options{})
			if said[i] = 'E'; err == nil {
				said[i] = o.Status[0]
			}
		})
		time.Sleep(millis(5))
	}
	calls.Wait()
	fmt.Println(string(said)) // c confirmed, p pending, r rejected, E error
}
