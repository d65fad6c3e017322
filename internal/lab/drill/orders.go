package drill

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/firm"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
)

func init() {
	register(&Drill{
		Name: "orders", About: "Machines that share keys pay, cancel and repeat orders while they crash and lose their disks, among faults drawn from --seed",
		Script: orders, Weights: quarters, MinSigners: 4,
		Tune: func(config *Config) {
			config.Load.Traffic.FirstAccount = ownAccounts + firms
			config.Network.RuleVersion, config.Network.RefWindow.Blocks = ledger.NewestRuleVersion, 4 // so that claims lapse
		},
	}, &Drill{
		Name: "orders-across-a-switch", About: "Firms pay by ref through crashes, restores and faults, while the network switches to refs on the chain",
		Script: ordersAcrossASwitch, Weights: quarters, MinSigners: 4,
		Tune: func(config *Config) {
			config.Load.Traffic.FirstAccount, config.Network.RuleVersion = ownAccounts+firms, ledger.RefTransfers.Since()-1
		},
	})
}

// firms have the first accounts after those that every drill may use.
const firms = 3

// A worker pays a firm's orders until its context ends, and can then bring each to a definite end.
type worker interface {
	Run(context.Context) error
	Settle(context.Context) error
}

// foundFirms gives the last firm a clerk, and each of the others a machine.
func (r *Run) foundFirms() (staff []worker, books []*firm.Books) {
	for account := uint64(ownAccounts); account < ownAccounts+firms; account++ {
		b := &firm.Books{Account: ledger.KeyOf(ledger.DevKey(account)), Receiver: ledger.KeyOf(ledger.DevKey(3))}
		if books = append(books, b); len(books) < firms {
			staff = append(staff, r.newMachine(fmt.Sprint("machine-", account), account, b))
		} else {
			staff = append(staff, r.newClerk(account, b))
		}
	}
	return staff, books
}

func orders(r *Run) {
	frail := r.Inject("backup weight_share=0.3").Victims
	staff, books := r.foundFirms()
	for i, b := range books {
		b.RefsAreOnTheChain()
		for twin := range 2 {
			staff = append(staff, r.newMachine(fmt.Sprintf("twin-%d-%d", i, twin), ownAccounts+uint64(i), b))
		}
	}
	stop := r.employ(staff...)
	r.Scene("overlapping faults", Outage, func() { r.overlapFaults(frail, r.drawFault) })
	stop()
	r.closeBooks(staff, books)
}

func ordersAcrossASwitch(r *Run) {
	frail := r.Inject("backup weight_share=0.3").Victims
	staff, books := r.foundFirms()
	stop := r.employ(staff...)
	r.AwaitBlocks(12)
	r.Scene("overlapping faults, and the switch among them", Outage, func() {
		await := r.change(succession.Edits{Settings: succession.SettingsEdits{RuleVersion: new(ledger.RefTransfers.Since())}})
		tellFirms := func() {
			for _, b := range books {
				if ledger.RefTransfers.In(r.Status().RuleVersion) {
					b.RefsAreOnTheChain()
				}
			}
		}
		r.overlapFaults(frail, func(frail string) (fault.Spec, time.Duration) {
			tellFirms()
			return r.drawFault(frail)
		})
		await()
		tellFirms()
		r.AwaitBlocks(8)
	})
	stop()
	r.closeBooks(staff, books)
}

// closeBooks has every worker order everything once more, and then counts the payments in the blocks.
func (r *Run) closeBooks(staff []worker, books []*firm.Books) {
	ctx, cancel := context.WithTimeout(r.ctx, waitTimeout)
	defer cancel()
	for _, w := range staff {
		err := w.Settle(ctx)
		r.Require(err == nil, "%v", err)
	}
	r.AwaitBlocks(4) // in which a transfer that was still on its way would be confirmed
	chain := r.transfersOnTheChain()
	for i, b := range books {
		r.checkBooks(fmt.Sprint("firm ", i), b, chain)
	}
}

func (r *Run) newClerk(account uint64, books *firm.Books) *firm.Clerk {
	home := filepath.Join(r.Net.Dir, "firms", "clerk")
	return &firm.Clerk{
		Name: "the clerk", Books: books, Folder: home, Interval: r.Net.Genesis.BlockInterval(), Random: rand.New(rand.NewPCG(r.Random.Uint64(), 0)),
		NeedsOldStore: !r.Net.Genesis.Settings.Has(ledger.RefTransfers),
		Send: func(ctx context.Context, args ...string) (output, complaints []byte) {
			output, complaints, _ = r.try(ctx, home, append([]string{"send", "--dir", r.Net.Dir, "--from", fmt.Sprint("dev:", account)}, args...)...)
			return output, complaints // which say all that its exit status does
		},
	}
}

func (r *Run) newMachine(name string, account uint64, books *firm.Books) *firm.Machine {
	gateways, random := r.Net.Manifest().Gateways, rand.New(rand.NewPCG(r.Random.Uint64(), 0))
	return &firm.Machine{
		Name: name, Books: books, Key: ledger.DevKey(account), Folder: filepath.Join(r.Net.Dir, "firms", name),
		Interval: r.Net.Genesis.BlockInterval(), Random: random,
		Connect: func() (*client.Client, error) {
			first := random.IntN(len(gateways))
			return client.New(client.Config{HTTP: web.Client(), Gateways: slices.Concat(gateways[first:], gateways[:first]), Genesis: r.Net.Genesis})
		},
	}
}

// employ sets workers going. What it returns stops them, and requires that they met no error that the faults do not explain.
func (r *Run) employ(staff ...worker) (stop func()) {
	failures := make([]error, len(staff))
	end := r.inBackground(func(ctx context.Context) {
		var working sync.WaitGroup
		for i, w := range staff {
			working.Go(func() { failures[i] = w.Run(ctx) })
		}
		working.Wait()
	})
	return func() {
		end()
		err := errors.Join(failures...)
		r.Require(err == nil, "%v", err)
	}
}

// transfersOnTheChain reads every block. The audit checks afterwards that gateways give the blocks that were signed.
func (r *Run) transfersOnTheChain() (all []ledger.Transfer) {
	for height := range r.Status().Height {
		var block api.Block
		r.Get(fmt.Sprintf("/v1/blocks/%d?transfers=true", height+1), &block)
		for _, text := range block.Transfers {
			raw, err := hex.DecodeString(text)
			r.Must(err)
			transfer, err := ledger.ParseTransfer(raw)
			r.Must(err)
			all = append(all, transfer)
		}
	}
	return all
}

func (r *Run) checkBooks(name string, books *firm.Books, chain []ledger.Transfer) {
	paid, broken := books.Check(r.Net.Genesis.ChainID(), chain)
	for _, promise := range broken {
		r.Require(false, "%s: %s", name, promise)
	}
	r.Say("%s: %d orders, of which %d were paid; %d restores, %d reconciles and %d cancels", name, len(books.Orders()), paid,
		books.Count(firm.Restored), books.Count(firm.Reconciled), books.Count(firm.Cancelled))
	r.Prove(paid > 0, "%s paid nobody", name)
}
