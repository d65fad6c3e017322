// Receive times the crediting of deposits by the Go and TypeScript clients, through a gateway that is far away.
//
// It starts a devnet and pays one account from thousands, among other traffic. Then for each client and status it
// runs a crediting process, kills that half way, and starts it again. The time is for both, starts included, and
// every credit is compared with what was paid. Run it from the top of the repository, after `make build` and
// `npm run build --prefix sdk/typescript`.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/ledger"
)

const senders = 10_000

var (
	blocks    = flag.Int("blocks", 12, "how many blocks' worth of traffic to send")
	deposits  = flag.Int("deposits", 5000, "deposits in each")
	others    = flag.Int("others", 3000, "other transfers in each, a tenth of them from the account that receives")
	signers   = flag.Int("signers", 7, "of the devnet")
	roundTrip = flag.Duration("round-trip", 40*time.Millisecond, "to the gateway, and to the base node")
	repeats   = flag.Int("repeats", 3, "of each measurement")
	desk      = ledger.KeyOf(ledger.DevKey(0))
)

func main() {
	flag.Parse()
	run := measure
	if flag.NArg() > 0 {
		run = creditInGo
	}
	err := run(context.Background())
	if err != nil {
		log.Fatal(err)
	}
}

func measure(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "quillway-receive-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	program, _ := filepath.Abs("bin/quillway")
	network, err := devnet.Start(ctx, devnet.Options{Dir: dir, Program: program, Signers: *signers, Accounts: senders, BaseInterval: 3 * time.Second})
	if err != nil {
		return err
	}
	defer func() { _ = network.Stop() }()
	manifest := network.Manifest()
	c, err := client.New(client.Config{Gateways: manifest.Gateways, Genesis: network.Genesis, Base: client.BaseNode{URL: manifest.Base}})
	if err != nil {
		return err
	}
	paid, err := pay(ctx, c)
	if err != nil {
		return err
	}
	err = restartGateway(ctx, dir)
	if err != nil {
		return err
	}
	gateway, base := faraway(manifest.Gateways[0]), faraway(manifest.Base)
	for range *repeats {
		for _, creditor := range [][]string{{"go", os.Args[0]}, {"typescript", "node", "bench/receive/credit.mjs"}} {
			for _, status := range []string{"confirmed", "anchored", "final"} {
				books := filepath.Join(dir, "books")
				took, err := creditAll(slices.Concat(creditor[1:], []string{books, status, gateway, base, devnet.GenesisFile(dir)}), books, paid)
				if err != nil {
					return fmt.Errorf("%s, %s: %w", creditor[0], status, err)
				}
				_ = json.NewEncoder(os.Stdout).Encode(map[string]any{
					"client": creditor[0], "status": status, "deposits": len(paid), "in_each_block": *deposits, "others_in_each_block": *others,
					"signers": *signers, "round_trip_ms": roundTrip.Milliseconds(), "per_second": int(float64(len(paid)) / took.Seconds()),
				})
			}
		}
	}
	return nil
}

// restartGateway makes the first gateway serve from its disk, and gives it time to come back.
func restartGateway(ctx context.Context, dir string) error {
	spec, err := fault.Parse("kill", "nodes=gateway-0", "for_ms=500")
	if err != nil {
		return err
	}
	_, err = fault.Inject(ctx, dir, spec)
	time.Sleep(10 * time.Second)
	return err
}

// pay returns a line for each deposit, sorted, once all are final.
func pay(ctx context.Context, c *client.Client) (paid []string, err error) {
	var work errgroup.Group
	chainID, nonces := c.Genesis().ChainID(), make([]uint64, senders)
	for range *blocks {
		next := time.After(c.Genesis().BlockInterval())
		var transfers []ledger.Transfer
		for _, i := range rand.Perm(*deposits + *others) {
			from, payment := 1+rand.Uint64N(senders-1), ledger.Payment{To: desk, Amount: 1 + rand.Uint64N(1000), Memo: fmt.Append(nil, "customer ", i)}
			if i >= *deposits {
				payment.To = ledger.IdleAccount(rand.Uint64())
			}
			if i >= *deposits && i%10 == 0 {
				from = 0
			}
			payment.Nonce = nonces[from]
			nonces[from]++
			t := payment.Sign(chainID, ledger.DevKey(from))
			transfers = append(transfers, t)
			if payment.To == desk {
				paid = append(paid, fmt.Sprint(t.ID(chainID), " ", payment.Amount))
			}
		}
		work.Go(func() error {
			outcomes, err := c.Submit(ctx, transfers, client.Options{Wait: client.Final})
			if err == nil && slices.ContainsFunc(outcomes, func(o client.Outcome) bool { return o.Status != client.Final }) {
				return errors.New("a deposit was not paid")
			}
			return err
		})
		<-next
	}
	slices.Sort(paid)
	return paid, work.Wait()
}

// creditAll checks that the books hold each deposit once, though the creditor was killed.
func creditAll(command []string, books string, paid []string) (time.Duration, error) {
	_ = os.Remove(books)
	began := time.Now()
	for _, goal := range []int{len(paid) / 2, len(paid)} {
		creditor := exec.Command(command[0], command[1:]...)
		creditor.Stderr = os.Stderr
		err := creditor.Start()
		if err != nil {
			return 0, err
		}
		for size := int64(0); size < int64(goal*lineBytes) && time.Since(began) < 10*time.Minute; time.Sleep(2 * time.Millisecond) {
			if info, err := os.Stat(books); err == nil {
				size = info.Size()
			}
		}
		_, _ = creditor.Process.Kill(), creditor.Wait()
	}
	took := time.Since(began)
	data, err := os.ReadFile(books)
	var credited []string
	for line := range bytes.Lines(data) {
		credited = append(credited, strings.Join(strings.Fields(string(line))[5:], " "))
	}
	slices.Sort(credited)
	if err == nil && !slices.Equal(paid, credited) {
		err = fmt.Errorf("the %d credits are not the %d deposits", len(credited), len(paid))
	}
	return took, err
}

// faraway returns the URL of a proxy that delays each direction by half the round trip.
func faraway(url string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
			if err != nil {
				near.Close()
				continue
			}
			go delay(near, far)
			go delay(far, near)
		}
	}()
	return "http://" + listener.Addr().String()
}

// delay holds at most 1 MiB in flight, as a TCP window would.
func delay(from, to net.Conn) {
	type packet struct {
		data []byte
		due  time.Time
	}
	link := make(chan packet, 16)
	go func() {
		defer to.Close()
		for p := range link {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data) // the other direction will notice
		}
	}()
	defer close(link)
	for {
		data := make([]byte, 64<<10)
		n, err := from.Read(data)
		if err != nil {
			return
		}
		link <- packet{data[:n], time.Now().Add(*roundTrip / 2)}
	}
}
