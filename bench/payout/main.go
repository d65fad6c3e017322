// Payout times `quillway send --csv` on a devnet, from its start to its last proof. Every row opens an account and has a memo.
// It then runs the file again, which must pay nothing, and audits the chain. Run it from the repository's root, after `make build`.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

var (
	rows    = flag.Int("rows", 1_000_000, "how many the file has")
	network = flag.String("net", "--signers 4 --producers 2 --gateways 2 --quick --promised-rate 520000 --max-block-bytes 125000000", "flags for `quillway devnet`")
	program = flag.String("quillway", "bin/quillway", "the program")
	audits  = flag.Bool("audit", true, "count the payments on the chain")
)

func main() {
	flag.Parse()
	dir, err := os.MkdirTemp("", "quillway-payout-")
	if err == nil {
		err = errors.Join(run(dir), os.RemoveAll(dir))
	}
	if err != nil {
		log.Fatal(err)
	}
}

func run(dir string) error {
	file, netDir := []byte("to,amount,memo\n"), filepath.Join(dir, "net")
	for i := range *rows {
		file = fmt.Appendf(file, "%s,%d,wages %d\n", ledger.IdleAccount(1<<40+uint64(i)).Address(), 1+i%977, i)
	}
	if err := os.WriteFile(filepath.Join(dir, "rows.csv"), file, 0o600); err != nil {
		return err
	}
	nodes := exec.Command(*program, append([]string{"devnet", "--dir", netDir}, strings.Fields(*network)...)...)
	if err := nodes.Start(); err != nil {
		return err
	}
	defer func() { _, _ = nodes.Process.Signal(syscall.SIGTERM), nodes.Wait() }()
	starting, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for _, err := devnet.ReadManifest(netDir); err != nil; _, err = devnet.ReadManifest(netDir) {
		if !wait.For(starting, 100*time.Millisecond) {
			return fmt.Errorf("the devnet did not start: %w", err)
		}
	}
	for _, name := range []string{"payout", "the same again"} {
		send := exec.Command(*program, "send", "--dir", netDir, "--from", "dev:0", "--csv", filepath.Join(dir, "rows.csv"), "--ref", "wages", "--timeout", "10m")
		send.Env = append(os.Environ(), "QUILLWAY_HOME="+filepath.Join(dir, "home"))
		began := time.Now()
		if said, err := send.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, said[max(len(said)-1000, 0):])
		}
		fmt.Printf("%s: %d rows in %.1f s, with %.1f s of processor time\n", name, *rows, time.Since(began).Seconds(), (send.ProcessState.UserTime() + send.ProcessState.SystemTime()).Seconds())
	}
	if !*audits {
		return nil
	}
	return audit(netDir)
}

func audit(dir string) error {
	said, err := exec.Command(*program, "audit", "--dir", dir, "--json").Output()
	var report struct {
		Kinds map[ledger.TransferKind]int `json:"kinds"`
	}
	lines := strings.Split(strings.TrimSpace(string(said)), "\n")
	if err := errors.Join(err, json.Unmarshal([]byte(lines[len(lines)-1]), &report)); err != nil {
		return fmt.Errorf("the audit: %w: %.1000s", err, said)
	} else if report.Kinds[ledger.Pay] != *rows {
		return fmt.Errorf("the chain has %d payments", report.Kinds[ledger.Pay])
	}
	fmt.Printf("the audit is clean, and counts %d payments in %d bulk transfers\n", report.Kinds[ledger.Pay], report.Kinds[ledger.Bulk])
	return nil
}
