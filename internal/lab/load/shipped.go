package load

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/ledger"
)

const (
	// typing is how long before a payment is due its wallet is prepared.
	typing = 2 * time.Second
	// linger is how long an idle wallet stays open. After that its owner's next payment proves the account again.
	linger = 10 * time.Second
)

// Shipped says how wallets pay through the Go client, which signs each payment when it is due and checks its proof.
type Shipped struct {
	// On makes a wait end where a user's does, at a checked proof: a p99 of 2.62 s in five regions, where bare requests
	// had 2.54 s. It is off because the load then does more work; at the peak it was given nine cores. Turn it on to
	// report what wallets wait. See journal/one-request.md.
	On bool
	// NewShare of single payments are not prepared, so their wait includes proving the account, unless the wallet
	// happens to be open already.
	NewShare float64
	// NewConnections has each new wallet open its own connection, in its wait. Otherwise all connections are open.
	// It shows a first payment's whole wait: a p99 of 3.27 s in five regions, and not 2.79 s. It is off because the other
	// figures are for open connections. Turn it on to measure a wallet that has just started. See journal/one-request.md.
	NewConnections bool
	// UnprovenReads has reads ask for a bare balance, which the shipped clients never do.
	// That spares the load the checking of proofs; the gain was not measured. It is off because no real wallet reads that
	// way. Turn it on to tell the cost of payments from that of proven reads. journal/one-request.md has the runs with
	// proofs.
	UnprovenReads bool
	// OwnKeys has each wallet check its store against its account, as the client does by default. It gains no time, and shows
	// what that check costs in an outage. It is off because a wallet then stops if an earlier run has used its account.
	// Turn it on for a new network. See journal/vouching.md.
	OwnKeys bool
}

// devices are the shipped clients of a run: one for each sender that is paying, and one for each named reader.
//
// They share one verifier, so a block's certificate is checked once and not by each of them.
type devices struct {
	*run
	readers sync.Map // name -> *client.Client
	shards  [keyShards]struct {
		sync.Mutex
		wallets map[uint64]*device
		stores  map[uint64]*store
	}
}

type device struct {
	*client.Wallet
	link  *link
	used  atomic.Bool // it has been asked to prove its account
	users int         // guarded by its shard
}

// A store outlives its wallet, as a phone's does, so that a gateway which lags cannot have it sign a used nonce. It
// keeps only the newest transfers, since the load never orders a payment again. Like every shipped store, it keeps a checkpoint.
type store struct {
	newest     []ledger.Transfer
	isWhole    bool // it keeps them all, for a wallet that checks it
	checkpoint uint64
}

var _ client.CheckpointStore = (*store)(nil)

func (s *store) Checkpoint() (nonce uint64, ok bool) { return s.checkpoint, true }

func (s *store) SetCheckpoint(nonce uint64) { s.checkpoint = nonce }

func (s *store) Save(records []client.Record) error {
	const kept = 16
	for _, r := range records {
		s.newest = append(s.newest, r.Transfer)
	}
	if !s.isWhole {
		s.newest = slices.Delete(s.newest, 0, max(len(s.newest)-kept, 0))
	}
	return nil
}

func (*store) Find(string) (ledger.Transfer, error) { return nil, nil }

func (s *store) Since(nonce uint64) ([]ledger.Transfer, error) {
	return slices.DeleteFunc(slices.Clone(s.newest), func(t ledger.Transfer) bool { return t.SignedNonce() < nonce }), nil
}

// connect returns a client whose first gateway is via. With own it has its own connections.
func (d *devices) connect(name string, via int, own bool) (*client.Client, *link) {
	via %= len(d.Gateways)
	l := d.newLink(d.caller(name), d.gateways[via], own)
	c, err := client.New(client.Config{
		Gateways: slices.Concat(d.Gateways[via:], d.Gateways[:via]), Genesis: d.Genesis, Verifier: d.verifier, HTTP: &http.Client{Transport: l},
	})
	if err != nil {
		panic(err) // the run has checked the gateways and the genesis
	}
	return c, l
}

// open returns a sender's device. It is forgotten a while after its last user has closed it.
func (d *devices) open(o *op, own bool) (_ *device, done func()) {
	from, shard := o.from, &d.shards[o.from%keyShards]
	key := d.signer.private(from)
	shard.Lock()
	defer shard.Unlock()
	dev := shard.wallets[from]
	if dev == nil {
		c, l := d.connect(o.client, o.via, own)
		dev = &device{Wallet: c.NewWallet(key, entry(shard.stores, from, func() *store { return &store{isWhole: d.Shipped.OwnKeys} })), link: l}
		dev.LimitFee(math.MaxUint64)
		if !d.Shipped.OwnKeys {
			dev.ShareKey()
		}
		shard.wallets[from] = dev
	}
	dev.users++
	return dev, func() {
		time.AfterFunc(linger, func() {
			shard.Lock()
			defer shard.Unlock()
			if dev.users--; dev.users == 0 {
				delete(shard.wallets, from)
				go dev.link.close()
			}
		})
	}
}

func newDevices(r *run) *devices {
	d := &devices{run: r}
	for i := range d.shards {
		d.shards[i].wallets, d.shards[i].stores = map[uint64]*device{}, map[uint64]*store{}
	}
	return d
}

func (d *devices) close() {
	for i := range d.shards {
		d.shards[i].Lock()
		for _, dev := range d.shards[i].wallets {
			dev.link.close()
		}
		d.shards[i].Unlock()
	}
}

// play makes a plan's payments. It runs ahead of the clock by the time that a person types.
func (d *devices) play(ctx context.Context, payments plan) {
	contexts := newSpread(ctx)
	for s, err := range payments {
		if err != nil {
			return // the other pass over the plan reports it
		}
		for ops := s.ops; len(ops) > 0; {
			first, count := &ops[0], 1
			for first.batched && count < len(ops) && ops[count].batched && ops[count].from == first.from && ops[count].atUs == first.atUs {
				count++
			}
			order := slices.Clone(ops[:count])
			ops = ops[count:]
			if first.kind != history.OpTransfer {
				continue
			}
			if !d.sleepUntil(ctx, roundUp(d.startUs+first.atUs-typing.Microseconds(), tickUs)) || d.stopped() {
				return
			}
			d.requests.Go(func() { d.pay(contexts.any(), order) })
		}
	}
}

// pay prepares a wallet, and at the due time gives it one order.
func (d *devices) pay(ctx context.Context, order []op) {
	first := &order[0]
	isService := first.batched || first.group == GroupHotSender
	unprepared := !isService && rand.Float64() < d.Shipped.NewShare
	dev, done := d.open(first, isService || unprepared && d.Shipped.NewConnections)
	defer done()
	payments := make([]client.Payment, len(order))
	for i, o := range order {
		payments[i] = client.Payment{To: d.signer.key(o.to), Amount: o.amount, Fee: d.Fee}
	}
	if !unprepared {
		dev.used.Store(true)
		_ = dev.Prepare(ctx, payments[0].To) // if this fails so does the payment, which is recorded
	}
	if dueUs := d.startUs + first.atUs; d.nowUs() < dueUs && (!d.sleepUntil(ctx, dueUs) || d.stopped()) {
		return // the plan ended while this person typed
	}
	group := GroupProven
	if isService {
		group = GroupBulk
	} else if !dev.used.Swap(true) {
		group = GroupNew
	}
	d.tally.open.Add(int64(len(order)))
	m, outcomes := &meter{beganUs: d.nowUs(), via: first.via % len(d.Gateways)}, make([]client.Outcome, len(order))
	unsent := history.CodeShed
	if d.openTransfers.take(int64(len(order))) {
		defer d.openTransfers.give(int64(len(order)))
		if made, err := dev.SendAll(m.watch(ctx), payments, client.Options{}); err == nil {
			outcomes = made
		}
		unsent = history.CodeUnsigned
	}
	for i, outcome := range outcomes {
		record := d.newRecord(&order[i])
		// It names no client, since a payment's requests carry no token.
		record.Client, record.Group = "", cmp.Or(order[i].group, group)
		if group == GroupNew {
			record.Group = group
		}
		answer := history.Answer{Code: unsent, Retry: true}
		if outcome.Transfer != nil {
			record.ID, record.Transfer, answer = outcome.ID.String(), hex.EncodeToString(outcome.Transfer), answerOfOutcome(outcome)
		}
		if i == 0 && answer.Saved() {
			d.checker.offer(record.ID, answer.Height)
		}
		d.finish(m.fill(record, answer, d.nowUs(), i == 0), d.nowUs())
	}
}

func answerOfOutcome(o client.Outcome) history.Answer {
	switch {
	case o.Paid():
		return history.Answer{Status: string(o.Status), Height: o.Height, Hash: o.BlockHash.String()}
	case o.Status == client.Rejected:
		return history.Answer{Status: api.Rejected}
	}
	return history.Answer{Code: history.CodeTimeout, Retry: true}
}

// read asks for a proven balance. A reader stays with the gateway that answered it last.
func (d *devices) read(ctx context.Context, record *history.Record, account uint64, via int) {
	reader, ok := d.readers.Load(record.Client)
	if !ok {
		c, _ := d.connect(record.Client, via, false)
		reader, _ = d.readers.LoadOrStore(record.Client, c)
	}
	m := &meter{beganUs: d.nowUs(), via: via % len(d.Gateways)}
	proven, err := reader.(*client.Client).Account(m.watch(ctx), d.signer.key(account))
	answer := history.Answer{Height: proven.Height, Balance: proven.Balance, Nonce: proven.Nonce}
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		answer = history.Answer{Code: problem.Code, Retry: problem.Retry}
	} else if errors.Is(err, client.ErrUnknownAccount) { // which has no height for the audit to look at
		answer = history.Answer{Code: api.CodeNotFound}
	} else if err != nil {
		answer = history.Answer{Code: history.CodeTimeout, Retry: true}
	}
	m.fill(record, answer, d.nowUs(), false)
}

// describeWallets says what the figures were measured with.
func (c Config) describeWallets() string {
	if !c.Shipped.On {
		proofs, connections := "no proof checked", "open connections"
		if c.Proofs.On {
			proofs = fmt.Sprintf("each with a proof, of which 1 in %d is checked", c.Proofs.CheckEvery)
		}
		if c.Connections > 0 {
			connections = fmt.Sprintf("%d open connections to each gateway", c.Connections)
		}
		return fmt.Sprintf("bare requests, %s, on %s", proofs, connections)
	}
	text := "the Go client, proofs checked, on open connections"
	if c.Shipped.NewConnections {
		text += " but for new wallets, which open their own"
	}
	if c.Shipped.UnprovenReads {
		text += "; reads unproven"
	}
	return text
}
