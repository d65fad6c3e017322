package pool

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

const (
	// A producer censors if it leaves a requested transfer out of censorBlocks blocks, over at least
	// censorWait. Quick blocks must not turn one slow or lost frame into a hand-off.
	censorBlocks = 3
	censorWait   = 3 * time.Second
	// A block counts against the producer only if it was sealed at least requestTransit after the inclusion
	// request. The producer chooses the block's time, so once backdatingLimit has passed on this signer's own
	// clock, every block counts.
	requestTransit  = time.Second
	backdatingLimit = 10 * time.Second
	// requestEvery is the least time between two inclusion requests.
	requestEvery = 400 * time.Millisecond
	// maxWatches leaves room for every peer that can be connected.
	maxWatches = maxPeers
)

// watchSlots is how many transfers each signer may request at once. Even if no two signers request the
// same, they fill an eighth of a block, so an honest producer can always comply.
func watchSlots(tip *ledger.Tip) int {
	blockTransfers := int(tip.Settings.MaxBlockBytes) / ledger.MaxTransferBytes
	return min(max(blockTransfers/8/len(tip.Signers.Signers), 1), maxRequestedTransfers)
}

type watch struct {
	peer        ledger.Key
	transfer    ledger.Transfer
	requestedAt time.Time // zero until this turn's producer has been asked
	missed      int       // blocks
}

// A Watchlist tells a signer when the producer censors. It is safe for concurrent use.
//
// It watches only what the next block could execute. Such a transfer stays executable until it
// expires or its nonce is used, because nobody else can lower its sender's balance, and either of
// those ends the watch. An honest Pool takes what is requested before all else, so a backlog is no excuse.
//
// Each peer has one watch, and nothing displaces it: a non-member cannot crowd out a gateway. If
// there are more watches than slots they are requested in order of arrival.
type Watchlist struct {
	config  Config
	metrics watchMetrics

	mu          sync.Mutex
	directed    bool
	turn        ledger.Turn
	producer    ledger.Key
	watches     []*watch // oldest first
	requestedAt time.Time
	reporters   rateLimiter
}

// NewWatchlist returns an empty watchlist. It needs no goroutine.
func NewWatchlist(config Config) *Watchlist {
	return &Watchlist{config: config.withDefaults(), metrics: newWatchMetrics(config.Metrics)}
}

// Receive takes a frame from a gateway. It checks one signature at most.
func (w *Watchlist) Receive(from ledger.Key, frame []byte) {
	m, ok := decode(frame)
	if !ok || m.kind != kindShow {
		return
	}
	w.mu.Lock()
	wanted := w.reporters.admit(from, reviewEvery/2) && !w.watchesFor(from)
	w.mu.Unlock()
	// The gateway may be behind, so the first few may be confirmed already.
	i := slices.IndexFunc(m.transfers, w.executable)
	wanted = wanted && i >= 0 && m.transfers[i].Verify(w.config.Genesis.ChainID())

	w.mu.Lock()
	defer w.mu.Unlock()
	if wanted && !w.watchesFor(from) && w.makeRoom() {
		w.watches = append(w.watches, &watch{peer: from, transfer: bytes.Clone(m.transfers[i])})
	}
	w.requestInclusion()
}

func (w *Watchlist) watchesFor(key ledger.Key) bool {
	return slices.ContainsFunc(w.watches, func(x *watch) bool { return x.peer == key })
}

func (w *Watchlist) executable(t ledger.Transfer) bool {
	account, height := w.config.Ledger.Account(t.From())
	return t.Nonce() == account.Nonce && !t.ExpiredAt(height+1) &&
		obstacle(w.config.Ledger, w.config.Ledger.Tip().Settings, t, account.Balance) == nil
}

// makeRoom reports whether one more watch fits. Once there are as many watches as slots, it drops those of
// peers that have disconnected: keys cost nothing to make, but connections are bounded.
func (w *Watchlist) makeRoom() bool {
	if len(w.watches) >= w.slots() {
		connected := map[ledger.Key]bool{}
		for _, key := range w.config.Network.Connected() {
			connected[key] = true
		}
		w.watches = slices.DeleteFunc(w.watches, func(x *watch) bool { return !connected[x.peer] })
	}
	return len(w.watches) < maxWatches
}

func (w *Watchlist) slots() int { return watchSlots(w.config.Ledger.Tip()) }

// requestInclusion repeats the whole list, so that a lost frame or an abandoned draft costs the producer nothing.
func (w *Watchlist) requestInclusion() {
	if !w.directed || len(w.watches) == 0 || time.Since(w.requestedAt) < requestEvery {
		return
	}
	w.requestedAt = time.Now()
	if !slices.Contains(w.config.Network.Connected(), w.producer) {
		w.forgive() // it cannot be asked; a producer that stays out of reach is passed over anyway
		return
	}
	m := message{kind: kindInclusionRequest}
	for _, x := range w.watches[:min(len(w.watches), w.slots())] {
		if x.requestedAt.IsZero() {
			x.requestedAt = w.requestedAt
		}
		m.transfers = append(m.transfers, x.transfer)
	}
	w.config.Network.Send(w.producer, peer.Bulk, m.encode())
}

func (w *Watchlist) forgive() {
	for _, x := range w.watches {
		x.requestedAt, x.missed = time.Time{}, 0
	}
}

// Direct names the current turn's producer, which starts with a clean record.
func (w *Watchlist) Direct(turn ledger.Turn, producer ledger.Key) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.directed || turn != w.turn || producer != w.producer {
		w.directed, w.turn, w.producer, w.requestedAt = true, turn, producer, time.Time{}
		w.forgive()
		w.requestInclusion()
	}
}

// Committed takes each new signed block, in order, and reports whether it shows that the current
// turn's producer censors.
func (w *Watchlist) Committed(block *ledger.Block) (censored bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.watches = slices.DeleteFunc(w.watches, func(x *watch) bool { return !w.executable(x.transfer) })
	w.requestInclusion()
	w.metrics.watched.Set(float64(len(w.watches)))
	if block.Turn != w.turn {
		return false // sealed by an earlier producer
	}
	for _, x := range w.watches {
		waited := time.Since(x.requestedAt)
		if x.requestedAt.IsZero() || block.Time().Before(x.requestedAt.Add(requestTransit)) && waited < backdatingLimit {
			continue
		}
		x.missed++
		if x.missed >= censorBlocks && waited >= censorWait && !censored {
			censored = true
			w.metrics.censored.Inc()
			w.config.Log.Warn("the producer keeps leaving out a transfer that it was asked to include",
				"producer", w.producer.Short(), "sender", x.transfer.From().Short(), "nonce", x.transfer.Nonce(), "blocks", x.missed)
		}
	}
	return censored
}
