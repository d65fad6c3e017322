package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/forger"
	"github.com/tallyport/quillway/ledger"
)

func init() {
	register(&Drill{
		Name: "retired-keys", About: "Retired keys forge final receipts, balances and a switch, and a gateway of theirs shows them to wallets",
		Script: retiredKeys, RealTime: true,
	})
}

// surelyYoung is an age at which no client refuses a balance for being old.
const surelyYoung = 25 * time.Second

// A swindle is a forged receipt, and the gateway that shows it.
type swindle struct {
	*ledger.Receipt
	id      ledger.Hash
	gateway string
}

func retiredKeys(r *Run) {
	founders, payer := r.named("signer"), r.newPayer()
	payer.pay(0)
	var switched uint64
	r.Scene("every founder is replaced", HandOff, func() {
		switched = r.submit(r.approved(r.replacing(founders)...))
		r.retire(founders)
	})
	payer.pay(1)
	awaitFinality(r)
	list := filepath.Join(r.Net.Dir, "shipped.signers")
	r.command("signers", "export", "--dir", r.Net.Dir, "--out", list)

	r.Scene("the retired keys forge final receipts", Unnoticed, func() {
		history := r.forge(founders, switched-1, switched+1)
		heights, before := []uint64{switched - 1, switched, switched + 1}, r.Status().Base.Height
		informed := func(c *client.Config) { c.Verifier = payer.client.Verifier() }
		for _, height := range heights { // at once, since every client refuses a balance that is 30 s old
			s := r.swindle(history, height, 0)
			r.Prove(r.believes(r.clientOf(s.gateway, nil), readBalance), "the forged balance of block %d fools nobody", height)
			r.Require(!r.believes(r.clientOf(s.gateway, informed), readBalance), "a client that saw the keys retire believed a balance, forged in block %d", height)
		}
		for _, height := range heights {
			r.mine() // so that the producers' anchors leave it an open place
			r.anchor(history, height)
		}
		for range ledger.FinalDepth {
			r.mine()
		}
		for _, height := range heights {
			s := r.swindle(history, height, before)
			believed := r.believed(r.clientOf(s.gateway, informed), s, client.Final)
			r.Require(len(believed) == 0, "a client that saw the keys retire believed %v, forged in block %d", believed, height)
			// The new client reads last, so a balance that it believes was not too old for the other.
			fooled := r.believed(r.clientOf(s.gateway, nil), s, client.Final)
			age := time.Since(time.UnixMilli(int64(s.Header.TimeMillis))).Round(time.Millisecond)
			r.Say("of block %d, forged %s ago, a new client believed %v", height, age, fooled)
			r.Prove(age >= surelyYoung || slices.Contains(fooled, aBalance), "the anchored balance of block %d fools nobody, though it is only %s old", height, age)
			r.Prove(slices.Contains(fooled, aReceipt) && slices.Contains(fooled, anIncomingPayment), "of the forgery of block %d, a new client believed only %v", height, fooled)
			r.requireVerdict(s.Receipt, "proven", "retired keys")
			r.requireVerdict(s.Receipt, map[bool]string{true: "invalid", false: "retired"}[height > switched], "", "--signers", list)
		}
	})
	r.Scene("a true receipt from before the switch is renewed", Unnoticed, func() {
		old := payer.paid[0]
		r.requireVerdict(old.Receipt.Proof, "retired", "new proof", "--signers", list)
		ctx, cancel := context.WithTimeout(r.ctx, waitTimeout)
		defer cancel()
		renewed, err := payer.client.Receipt(ctx, old.ID, client.Final)
		r.Must(err)
		r.requireVerdict(renewed.Proof, "proven", "", "--signers", list)
		r.requireVerdict(renewed.Proof, "proven", "")
	})
	r.Scene("a new client meets a forged switch first", Unnoticed, func() {
		history := r.forge(founders, switched, switched+1)
		r.Must(history.Usurp())
		r.meetTheForgerFirst(r.swindle(history, switched+2, 0), list)
	})
	payer.pay(1)
}

// swindle serves a forged block's receipt. If there is a base height to look from, the receipt claims to be final.
func (r *Run) swindle(history forgery, height, anchoredAbove uint64) swindle {
	receipt, err := history.Receipt(height)
	r.Must(err)
	if anchoredAbove > 0 {
		r.Must(forger.Settle(r.ctx, receipt, r.Net.BaseClient("forger"), anchoredAbove))
	}
	handler, err := history.Gateway(receipt)
	r.Must(err)
	server := httptest.NewServer(handler)
	r.atEnd(func() error { server.Close(); return nil })
	return swindle{receipt, receipt.Transfer.ID(r.Net.Genesis.ChainID()), server.URL}
}

func (r *Run) clientOf(gateway string, edit func(*client.Config)) *client.Client {
	config := r.newClient().Config()
	config.Gateways = []string{gateway}
	if edit != nil {
		edit(&config)
	}
	c, err := client.New(config)
	r.Must(err)
	return c
}

const aReceipt, anIncomingPayment, aBalance = "a receipt", "an incoming payment", "a balance"

// believed lists what a client takes from a swindle's gateway.
func (r *Run) believed(c *client.Client, s swindle, goal client.Status) (believed []string) {
	try := func(what string, call func(context.Context, *client.Client) error) {
		if r.believes(c, call) {
			believed = append(believed, what)
		}
	}
	try(aReceipt, func(ctx context.Context, c *client.Client) error {
		_, err := c.Receipt(ctx, s.id, goal)
		return err
	})
	try(anIncomingPayment, func(ctx context.Context, c *client.Client) (err error) {
		for _, err = range c.Incoming(ctx, forger.Shop, client.Cursor{Height: s.Header.Height, ChainID: c.Genesis().ChainID()}, goal) {
			break
		}
		return err
	})
	try(aBalance, readBalance)
	return believed
}

func readBalance(ctx context.Context, c *client.Client) error {
	_, err := c.Account(ctx, forger.Shop)
	return err
}

// believes reports whether a call succeeds. A client would go on asking until its deadline, so the call is ended once the client
// has reported the gateway's answer as bad.
func (r *Run) believes(c *client.Client, call func(context.Context, *client.Client) error) bool {
	ctx, cancel := context.WithTimeout(r.ctx, waitTimeout)
	defer cancel()
	config := c.Config()
	config.Verifier, config.OnError = c.Verifier(), func(string, error) { cancel() }
	watched, err := client.New(config)
	r.Must(err)
	err = call(ctx, watched)
	r.Prove(!errors.Is(ctx.Err(), context.DeadlineExceeded), "the client gave no verdict: %v", err)
	return err == nil
}

// requireVerdict runs `quillway verify`, whose output must also have some words.
func (r *Run) requireVerdict(receipt *ledger.Receipt, want, words string, flags ...string) {
	file := filepath.Join(r.Net.Dir, fmt.Sprintf("%s.receipt", receipt.Header.Hash().Short()))
	r.Must(os.WriteFile(file, receipt.Bytes(), 0o644))
	args := append([]string{"verify", file, "--json", "--genesis", devnet.GenesisFile(r.Net.Dir), "--base", r.Net.Manifest().Base}, flags...)
	output, err := exec.CommandContext(r.ctx, r.Net.Program(), args...).Output()
	var said struct{ Verdict, Status string }
	r.Must(json.Unmarshal(output, &said))
	r.Require(said.Verdict == want && (err == nil) == (want == "proven") && (err != nil || said.Status == api.Final) && strings.Contains(string(output), words),
		"verify %v should have said %s, and %q, but said: %s", flags, want, words, output)
}

func (r *Run) meetTheForgerFirst(s swindle, list string) {
	ctx, cancel := context.WithTimeout(r.ctx, waitTimeout)
	defer cancel()
	honest, account := r.Net.Manifest().Gateways[0], ledger.KeyOf(ledger.DevKey(2))
	cached := func(c *client.Config) {
		c.SignerCache = client.SignerFile(filepath.Join(r.Net.Dir, "newcomer.signers"))
	}
	r.Prove(len(r.believed(r.clientOf(s.gateway, cached), s, client.Confirmed)) == 3, "the forged switch fools nobody")

	_, err := r.clientOf(honest, cached).Account(ctx, account)
	r.Require(errors.Is(err, ledger.ErrConflict), "a client that had saved the forged switch met the true one, and said: %v", err)
	r.Say("it stopped: %v", err)
	believed := r.believed(r.clientOf(s.gateway, cached), s, client.Confirmed)
	r.Require(len(believed) == 0, "after a restart it went back to the forger, and believed %v", believed)

	shipped, err := os.ReadFile(list)
	r.Must(err)
	updated := func(c *client.Config) { cached(c); c.TrustedSigners = shipped }
	believed = r.believed(r.clientOf(s.gateway, updated), s, client.Confirmed)
	r.Require(len(believed) == 0, "with the operators' list it believed %v", believed)
	_, err = r.clientOf(honest, updated).Account(ctx, account)
	r.Require(err == nil, "with the operators' list it did not carry on: %v", err)
}
