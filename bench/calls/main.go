// Calls times each call, stream and command, in Go and TypeScript, on accounts with few payments and with many.
//
// It starts a devnet with quick blocks, so that waiting for one hides little, and prints a line for each. Run it from the
// top of the repository, after `make build` and `npm run build --prefix sdk/typescript`.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/ledger"
)

var many = flag.Int("many", 37_000, "payments of each large account")

// A trial is one account's payments to another. It keeps the first error, and does nothing after that.
type trial struct {
	dir      string
	payer    uint64 // a dev account; the next is the payee
	payments int
	err      error
}

func (t *trial) time(name string, call func() error) {
	if t.err != nil {
		return
	}
	began := time.Now()
	if err := call(); err != nil {
		t.err = fmt.Errorf("%s, of %d payments: %w", name, t.payments, err)
		return
	}
	fmt.Printf("%-28s %7d %9.1f ms\n", name, t.payments, time.Since(began).Seconds()*1000)
}

func main() {
	flag.Parse()
	if err := measure(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func measure(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "quillway-calls-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	program, _ := filepath.Abs("bin/quillway")
	network, err := devnet.Start(ctx, devnet.Options{Dir: dir, Program: program, Signers: 4, Accounts: 100, BlockInterval: 250 * time.Millisecond})
	if err != nil {
		return err
	}
	defer func() { _ = network.Stop() }()
	gateways := network.Manifest().Gateways[:1]
	for i, payments := range []int{3, *many} {
		c, err := client.New(client.Config{Gateways: gateways, Genesis: network.Genesis})
		if err != nil {
			return err
		}
		t := &trial{dir: dir, payer: uint64(10 + 10*i), payments: payments}
		id := t.inGo(ctx, c)
		t.payer += 2
		if t.commands(program, id); t.err != nil {
			return t.err
		}
		node := exec.Command("node", "bench/calls/calls.mjs", dir, gateways[0], devnet.GenesisFile(dir), strconv.FormatUint(t.payer+2, 10), strconv.Itoa(payments))
		node.Stdout, node.Stderr = os.Stdout, os.Stderr
		if err := node.Run(); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) commands(program string, id ledger.Hash) {
	run := func(name string, arguments ...string) {
		t.time("quillway "+name, func() error {
			command := exec.Command(program, append(strings.Fields(name)[:1], arguments...)...)
			command.Dir, command.Env = t.dir, append(os.Environ(), "QUILLWAY_HOME="+filepath.Join(t.dir, "home"))
			if said, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, said[max(len(said)-500, 0):])
			}
			return nil
		})
	}
	rows := []byte("to,amount,memo\n")
	for i := range t.payments {
		rows = fmt.Appendf(rows, "%s,%d,invoice %d\n", ledger.IdleAccount(t.payer<<32+uint64(i)), 1+i%977, i)
	}
	if t.err == nil {
		t.err = os.WriteFile(filepath.Join(t.dir, "rows.csv"), rows, 0o600)
	}
	payer := fmt.Sprint("dev:", t.payer)
	for _, name := range []string{"send --csv", "send --csv again"} {
		run(name, "--dir=.", "--from", payer, "--csv=rows.csv", "--ref=rows")
	}
	run("send", "--dir=.", "--from", payer, "dev:1", "5")
	run("balance", "--dir=.", payer)
	run("status", "--dir=.", id.String())
	run("receipt", "--dir=.", id.String(), "-o", payer+".receipt")
	run("verify", payer+".receipt", "--genesis", devnet.GenesisFile(t.dir))
	run("statement --csv", "--dir=.", payer, "--csv")
	run("statement", "--dir=.", payer)
	run("reconcile", "--dir=.", "--from", payer)
	run("currencies", "--dir=.")
}
