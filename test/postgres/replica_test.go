package postgres_test

import (
	"bufio"
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/internal/lab/child"
	"github.com/tallyport/quillway/ledger"
)

const (
	replicaVariable = "QUILLWAY_REPLICA"
	sdk             = "../../sdk/postgres"
	payer, shop     = 1, 2
)

func creditMemo(ctx context.Context, tx pgx.Tx, receipt *client.Receipt) error {
	_, err := tx.Exec(ctx, "INSERT INTO credits (ref) VALUES ($1)", string(receipt.Transfer.Memo()))
	return err
}

type keyService struct {
	crypto.Signer
	delay   time.Duration
	refuses string
}

func (k keyService) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if k.refuses != "" && strings.Contains(string(message), k.refuses) {
		return nil, errors.New("over the limit")
	}
	time.Sleep(k.delay)
	return k.Signer.Sign(random, message, options)
}

// runGoReplica is one replica of a service. For each line "REF AMOUNT" it pays the shop, with the ref as the memo, and prints
// "REF STATUS ID". It credits the shop's deposits by the plan $PLAN, if there is one. With $KEYLESS it leaves paying to
// others. Each signature takes $SIGN_MS, and fails if its message has the text $REFUSES.
// The ref $EVEN_IF_FROZEN is so ordered. With $RECONCILES it first settles nonce 0, for the ref $NAMES or none.
// It also pays from the accounts in $ALSO_PAYS, each of which is a devnet key's number, a colon and a currency's.
// It reads for $READERS more accounts. sdk/postgres/test/replica.ts is its twin.
func runGoReplica() {
	ctx, genesis := context.Background(), must(ledger.ParseGenesis(must(os.ReadFile(os.Getenv("GENESIS")))))
	c := must(client.New(client.Config{Gateways: strings.Split(os.Getenv("GATEWAYS"), ","), Genesis: genesis}))
	if err := c.ReadAs(client.Reader{Signer: ledger.DevKey(shop)}); err != nil {
		panic(err)
	}
	readers, _ := strconv.ParseUint(os.Getenv("READERS"), 10, 64)
	for i := range readers {
		must(0, c.ReadAs(client.Reader{Signer: ledger.DevKey(10 + i)}))
	}
	pool := must(pgxpool.New(ctx, os.Getenv("DATABASE_URL")+"&pool_max_conns=6"))
	open := func(address ledger.Key) *postgres.Account {
		for ; ; time.Sleep(100 * time.Millisecond) {
			account, err := postgres.Open(ctx, pool, c, address)
			if err == nil {
				account.OnError = func(err error) { log.Print(err) }
				return account
			}
			log.Print(err)
		}
	}
	var key crypto.Signer = ledger.DevKey(payer)
	if delay, err := time.ParseDuration(os.Getenv("SIGN_MS") + "ms"); err == nil || os.Getenv("REFUSES") != "" {
		key = keyService{key, delay, os.Getenv("REFUSES")}
	}
	paying, receiving, to := open(dev(payer)), open(dev(shop)), dev(shop)
	if os.Getenv("RECONCILES") != "" {
		log.Print(paying.WithStore(ctx, func(ctx context.Context, store client.Store) error {
			wallet, behind := c.NewWallet(key, store), &client.StoreBehindError{End: 1}
			var paid []client.Record
			if ref := os.Getenv("NAMES"); ref != "" {
				paid = []client.Record{{Ref: ref, Transfer: must(wallet.Missing(ctx, behind))[0].Transfer}}
			}
			return wallet.Reconcile(ctx, behind, paid)
		}))
	}
	go func() {
		if os.Getenv("KEYLESS") == "" {
			log.Fatal(paying.Pay(ctx, func(store client.Store) *client.Wallet { return c.NewWallet(key, store) }))
		}
	}()
	for account := range strings.FieldsSeq(os.Getenv("ALSO_PAYS")) {
		var number uint64
		var currency uint8
		must(fmt.Sscanf(account, "%d:%d", &number, &currency))
		address := []ledger.Key{dev(number), pesos(number)}[currency]
		newWallet := func(store client.Store) *client.Wallet {
			return c.NewAccountWallet(address, ledger.SoleKey(dev(number)), store, ledger.DevKey(number))
		}
		go func() { log.Fatal(open(address).Pay(ctx, newWallet)) }()
	}
	go func() {
		for ; os.Getenv("PLAN") != ""; time.Sleep(100 * time.Millisecond) {
			log.Print(receiving.Receive(ctx, os.Getenv("PLAN"), client.Confirmed, creditMemo))
		}
	}()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		ref, amount, _ := strings.Cut(lines.Text(), " ")
		go func() {
			result, err := paying.Send(ctx, postgres.Order{
				Ref: ref, To: to, Amount: must(strconv.ParseUint(amount, 10, 64)), Memo: []byte(ref), EvenIfFrozen: ref == os.Getenv("EVEN_IF_FROZEN"),
			})
			if err != nil {
				result.Status = "error"
			}
			fmt.Println(ref, result.Status, result.ID)
		}()
	}
}

// programOf returns the command line of a replica in a language.
func programOf(t testing.TB, language string) []string {
	if language == "Go" {
		return []string{must(os.Executable())}
	}
	modules := must(filepath.Abs(sdk + "/node_modules"))
	_, noNode := exec.LookPath("node")
	if _, err := os.Stat(modules); err != nil || noNode != nil {
		needs(t, errors.New("TypeScript needs Node, and `make test-postgres` to install its packages"))
	}
	// The script is put where it can find pg, and apart from what the client's own tests are building.
	folder := must(os.MkdirTemp(modules, ".bundle-"))
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(folder)) })
	esbuild := exec.Command("node_modules/.bin/esbuild", "../postgres/test/replica.ts", "--bundle", "--platform=node", "--format=esm", "--external:pg",
		"--alias:@tallyport/quillway=./src/index.ts", "--outfile="+folder+"/replica.mjs")
	esbuild.Dir = sdk + "/../typescript"
	output, err := esbuild.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, os.WriteFile(folder+"/schema.sql", []byte(postgres.Schema), 0o600))
	return []string{"node", folder + "/replica.mjs"}
}

// A replica is one process. Orders for one that is frozen wait in its pipe, and those for one that is dead are lost.
type replica struct {
	*os.Process
	orders chan string
	exited chan struct{}
}

func startReplica(t testing.TB, program, env []string, logs io.Writer, answer func(ref, status, id string)) *replica {
	command := exec.Command(program[0], program[1:]...)
	command.Env, command.Stderr = append(os.Environ(), append(env, replicaVariable+"=1")...), logs
	input, output := must(command.StdinPipe()), must(command.StdoutPipe())
	require.NoError(t, child.Start(command))
	r := &replica{command.Process, make(chan string, 1<<16), make(chan struct{})}
	var running sync.WaitGroup
	running.Go(func() {
		for {
			select {
			case order := <-r.orders:
				_, _ = io.WriteString(input, order)
			case <-r.exited:
				return
			}
		}
	})
	running.Go(func() {
		defer close(r.exited)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			if fields := strings.Fields(lines.Text()); len(fields) == 3 && len(fields[2]) <= 64 {
				answer(fields[0], fields[1], fields[2])
			}
		}
		_ = command.Wait() // it ends by a signal
	})
	t.Cleanup(func() { r.kill(); running.Wait() })
	return r
}

func (r *replica) kill() {
	_ = r.Kill() // it may be dead
	<-r.exited
}
