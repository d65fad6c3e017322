// A wallet on the Go client, driven by lines on its input. wallet.mjs is the same in TypeScript.
//
//	wallet STORE DEV_KEY
//	send TIMEOUT_MS REF:TO_DEV_KEY:AMOUNT[:VALID_UNTIL]...    prints the statuses, or "error: ..."
//	stream GAP_MS                                             from now on, begins a payment of 1 so often
//
// A ref such as freeze.1 also gives the payment's kind.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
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

func number(text string) uint64 { return must(strconv.ParseUint(text, 10, 64)) }

func main() {
	genesis := must(ledger.ParseGenesis(must(os.ReadFile(os.Getenv("GENESIS")))))
	config := client.Config{Gateways: strings.Split(os.Getenv("GATEWAYS"), ","), Genesis: genesis}
	if base := os.Getenv("BASE"); base != "" {
		config.Base = client.BaseNode{URL: base}
	}
	if os.Getenv("KEEP_CACHE") != "" {
		config.SignerCache = client.SignerFile(os.Args[1] + ".signers")
	}
	if token, err := os.ReadFile(os.Args[1] + ".token"); err == nil && os.Getenv("KEEP_TOKEN") != "" {
		config.Token = string(token)
	}
	c := must(client.New(config))
	defer func() { must(0, os.WriteFile(os.Args[1]+".token", []byte(c.Token()), 0o600)) }()
	var store client.Store
	if os.Getenv("NO_STORE") == "" {
		file := must(client.OpenFileStore(context.Background(), os.Args[1]))
		defer file.Close()
		store = file
	}
	wallet := c.NewWallet(ledger.DevKey(number(os.Args[2])), store)
	if limit := os.Getenv("MAX_FEE"); limit != "" {
		wallet.LimitFee(number(limit))
	}
	lines := bufio.NewScanner(os.Stdin)
	for lines.Buffer(nil, 1<<24); lines.Scan(); {
		words := strings.Fields(lines.Text())
		if words[0] == "stream" {
			go func() {
				for now := range time.Tick(time.Duration(number(words[1])) * time.Millisecond) {
					go wallet.Send(context.Background(), client.Payment{Ref: now.String(), To: ledger.KeyOf(ledger.DevKey(20)), Amount: 1}, client.Options{})
				}
			}()
			continue
		}
		var payments []client.Payment
		for _, word := range words[2:] {
			f := strings.Split(word+":0", ":")
			p := client.Payment{Ref: f[0], To: ledger.KeyOf(ledger.DevKey(number(f[1]))), Amount: number(f[2]), ValidUntil: number(f[3])}
			if kind, _, named := strings.Cut(p.Ref, "."); named {
				must(0, p.Kind.UnmarshalText([]byte(kind)))
			}
			if p.Kind == ledger.Hold {
				p.Pocket = &ledger.Pocket{Home: wallet.Key(), Payee: p.To, Takers: must(ledger.NewPolicy(1, p.To))}
				p.To, p.HoldFor = ledger.Key{}, time.Hour
			}
			payments = append(payments, p)
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(number(words[1]))*time.Millisecond)
		outcomes, err := wallet.SendAll(ctx, payments, client.Options{Wait: client.Status(os.Getenv("WAIT"))})
		cancel()
		var statuses []string
		for _, o := range outcomes {
			statuses = append(statuses, string(o.Status))
		}
		if err != nil {
			fmt.Println("error:", strings.ReplaceAll(err.Error(), "\n", " "))
		} else {
			fmt.Printf("%s (%s)\n", strings.Join(statuses, " "), outcomes[len(outcomes)-1].Reason)
		}
	}
}
