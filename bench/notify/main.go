// Command notify measures how many transfers a second `quillway notify` can follow, and checks that it tells of each payment once.
//
// It plays the gateway, with certified blocks, and the endpoint. Only the notifier is measured.
//
//	go run ./bench/notify -watched 0.1 taskset -c 0,1 bin/quillway
package main

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/segmentio/encoding/json"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/lab/child"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

var (
	accounts = flag.Uint64("accounts", 3_000_000, "how many are watched")
	blocks   = flag.Int("blocks", 15, "how many blocks")
	size     = flag.Int("transfers", 60_000, "in each block")
	watched  = flag.Float64("watched", 0.1, "the share of transfers that pay a watched account; a tenth of those pay the same one")
	interval = flag.Duration("interval", 0, "between blocks; with 0, all are there from the start")
	down     = flag.Bool("down", false, "have the endpoint refuse everything until the last block has been fetched")
)

func main() {
	flag.Parse()
	if err := run(flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func accountOf(i uint64) ledger.Key {
	return ledger.Key(ledger.LeafHash(binary.BigEndian.AppendUint64(nil, i)))
}

// A world is the gateway and the endpoint.
type world struct {
	genesis        *ledger.Genesis
	proofs, bodies [][]byte // by height, from 1
	began, fetched chan struct{}
	beganAt        time.Time
	begin, fetch   func()

	mu       sync.Mutex
	owed     int
	webhooks int
	last     map[string]uint64 // each account's amounts rise
	done     chan error
}

func newWorld() *world {
	signers := ledgertest.NewSigners(0, 1)
	w := &world{genesis: signers.Genesis(), began: make(chan struct{}), fetched: make(chan struct{}), last: map[string]uint64{}, done: make(chan error, 1)}
	w.begin, w.fetch = sync.OnceFunc(func() { w.beganAt = time.Now(); close(w.began) }), sync.OnceFunc(func() { close(w.fetched) })
	// A client checks the header's root, and no transfer's signature, so one signature serves them all.
	const toAt, amountAt = 33, 65
	model := ledger.Payment{Amount: 1, Memo: []byte("invoice 12345678"), Tag: ledger.NewTag()}.Sign(w.genesis.ChainID(), ledger.DevKey(0))
	for tip, amount := w.genesis.Tip(), uint64(0); len(w.proofs) < *blocks; {
		var block api.Block
		transfers := make([]ledger.Transfer, *size)
		for i := range transfers {
			to, from, draw := accountOf(*accounts+rand.Uint64N(1<<30)), accountOf(*accounts+rand.Uint64N(1<<30)), rand.Float64()
			if draw < *watched {
				to, w.owed = accountOf(rand.Uint64N(*accounts)), w.owed+1
			}
			if amount++; draw < *watched/10 {
				to = accountOf(0)
			}
			transfers[i] = append(ledger.Transfer(nil), model...)
			copy(transfers[i][1:], from[:])
			copy(transfers[i][toAt:], to[:])
			binary.BigEndian.PutUint64(transfers[i][amountAt:], amount)
			block.Transfers = append(block.Transfers, hex.EncodeToString(transfers[i]))
		}
		signed := signers.Sign(w.genesis.ChainID(), signers.Next(tip, transfers...).Head)
		proof, _ := json.Marshal(api.Block{Proof: hex.EncodeToString(codec.Encode(&ledger.HeaderProof{Header: signed.Header, Certificate: signed.Certificate}))})
		body, _ := json.Marshal(block)
		tip, w.proofs, w.bodies = tip.After(signed), append(w.proofs, proof), append(w.bodies, body)
	}
	return w
}

func (w *world) serveBlock(reply http.ResponseWriter, request *http.Request) {
	w.begin()
	switch height, _ := strconv.Atoi(request.PathValue("height")); {
	case height > len(w.proofs) || time.Since(w.beganAt) < time.Duration(height-1)**interval:
		clienttest.Reply(reply, api.NewProblem(api.CodeNotFound, "not yet"))
	case request.URL.Query().Has("transfers"):
		if _, _ = reply.Write(w.bodies[height-1]); height == len(w.proofs) {
			w.fetch()
		}
	default:
		_, _ = reply.Write(w.proofs[height-1])
	}
}

func (w *world) takeWebhook(reply http.ResponseWriter, request *http.Request) {
	var p struct {
		Data struct {
			Account string `json:"account"`
			Entries []struct {
				Amount uint64 `json:"amount,string"`
			} `json:"entries"`
		} `json:"data"`
	}
	body, err := io.ReadAll(request.Body)
	select {
	case <-w.fetched:
	default:
		if *down {
			reply.WriteHeader(http.StatusServiceUnavailable)
			return
		}
	}
	err = errors.Join(err, json.Unmarshal(body, &p))
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, e := range p.Data.Entries {
		if e.Amount <= w.last[p.Data.Account] {
			err = errors.New("a payment came twice, or out of order")
		}
		w.last[p.Data.Account], w.owed = e.Amount, w.owed-1
	}
	if w.webhooks++; (err != nil || w.owed == 0) && len(w.done) == 0 {
		w.done <- err
	}
}

func (w *world) writeFiles(dir string) error {
	var list []byte
	for i := range *accounts {
		list = fmt.Appendf(list, "%s,customer-%d\n", accountOf(i).Address(), i)
	}
	genesis, err := json.Marshal(w.genesis)
	for name, data := range map[string][]byte{"accounts.csv": list, "genesis.json": genesis, "secret": []byte("whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw")} {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	return err
}

func run(program []string) error {
	dir, err := os.MkdirTemp("", "notify")
	if err != nil || len(program) == 0 {
		return errors.Join(err, errors.New("name the program, such as bin/quillway"))
	}
	defer os.RemoveAll(dir)
	w, routes := newWorld(), http.NewServeMux()
	if err := w.writeFiles(dir); err != nil {
		return err
	}
	routes.HandleFunc("GET /v1/blocks/{height}", w.serveBlock)
	routes.HandleFunc("POST /hooks", w.takeWebhook)
	server := httptest.NewServer(routes)
	defer server.Close()
	adding := time.Now()
	if said, err := exec.Command(program[0], append(program[1:], "notify", "add", dir+"/accounts.csv", "--state", dir+"/state", "--create")...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, said)
	}
	fmt.Printf("added in %.1f s; ", time.Since(adding).Seconds())
	command := exec.Command(program[0], append(program[1:], "notify", "--secret", dir+"/secret", "--state", dir+"/state",
		"--genesis", dir+"/genesis.json", "--gateways", server.URL, "--url", server.URL+"/hooks", "--from", "1")...)
	command.Stderr, command.Env = os.Stderr, append(os.Environ(), "XDG_CACHE_HOME="+dir)
	started := time.Now()
	if err := child.Start(command); err != nil {
		return err
	}
	defer command.Process.Kill() //nolint:errcheck // it may have exited
	exited := make(chan error, 1)
	go func() { exited <- errors.Join(errors.New("the notifier has exited"), command.Wait()) }()
	select {
	case err := <-exited:
		return err
	case <-w.began:
	}
	began := w.beganAt
	before, _ := usageOf(command.Process.Pid)
	select {
	case err = <-exited:
	case err = <-w.done:
	}
	took, transfers := time.Since(began).Seconds(), float64(*blocks**size)
	after, peak := usageOf(command.Process.Pid)
	w.mu.Lock()
	defer w.mu.Unlock()
	fmt.Printf("started in %.1f s; %.0f transfers/s, %.0f webhooks/s, %.1f µs of processor a transfer, %d MB at most; done %.1f s after the last block\n",
		began.Sub(started).Seconds(), transfers/took, float64(w.webhooks)/took, (after-before)/transfers*1e6, peak>>20, took-float64(*blocks-1)*interval.Seconds())
	return err
}

// usageOf returns zeros where there is no /proc.
func usageOf(pid int) (seconds float64, peakBytes uint64) {
	process, _ := procfs.NewProc(pid)
	stat, _ := process.Stat()
	status, _ := process.NewStatus()
	return stat.CPUTime(), status.VmHWM
}
