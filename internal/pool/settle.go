package pool

import (
	"slices"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

// settle removes what a block confirmed or ruled out. Fates are read from the block and not from
// the accounts, which may already reflect a later one. It may let go of the lock, and only one call
// may run at a time.
func (set *pendingSet) settle(block *ledger.Block) {
	if block.Height <= set.height {
		return
	}
	set.newest = max(set.newest, block.Height)
	var touched []*sender
	touch := func(s *sender) {
		if s != nil && s.count > 0 && !s.touched {
			s.touched, touched = true, append(touched, s)
		}
	}
	paid := func(key ledger.Key) {
		touch(set.stuck[key])
		awaiting := set.awaitingReceiver[key]
		delete(set.awaitingReceiver, key)
		for e := range awaiting {
			touch(e.sender)
			set.yield()
		}
	}
	if len(block.Transfers) > 0 {
		touch(set.senders.get(block.Producer)) // a draft pays the fees last, where Take does not see it
		paid(block.Producer)
		for number := range set.rules.Currencies {
			paid(ledger.NetworkAccountOf(uint8(number)))
		}
	}
	for _, t := range set.warmed(block.Transfers) {
		paid(t.To())
		if t.Kind().ByFreezer() {
			// The run is cut even if a later block has undone this, since the producer was held up meanwhile.
			if s := set.senders.get(t.To()); s != nil {
				s.cutAll()
				touch(s)
			}
		}
		if t.Kind() != ledger.Pay {
			set.watches.stir(t)
		}
		if s := set.senders.get(t.From()); s != nil {
			set.spend(s, t.SignedNonce()+1, t)
			touch(s)
		}
		set.yield()
	}
	if skipped, repriced := block.Height > set.height+1, set.reprice(); skipped || repriced {
		for s := range set.senders.all {
			touch(s)
			if repriced {
				s.cutAll()
			}
			if skipped {
				set.spend(s, set.read(s.key).Nonce, nil)
			}
			set.yield()
		}
	}
	set.reviewPockets(block, touch)
	for ; len(set.expiring) > 0 && set.expiring[0].transfer().ExpiredAt(block.Height+1); set.yield() {
		s := set.expiring[0].sender
		touch(s)
		set.remove(set.expiring[0], fateExpired)
		set.release(s)
	}
	set.height = block.Height
	now := set.now()
	for some := range slices.Chunk(touched, warmBatch) {
		set.refresh(some, now)
	}
	set.reconcileLoosened(now)
}

// refresh reads the accounts of senders that a block has touched, and reconciles them. It may let go of the lock.
func (set *pendingSet) refresh(touched []*sender, now moment) {
	senders, firsts := make([]*sender, 0, warmBatch), make([]ledger.Transfer, 0, warmBatch)
	for _, s := range touched {
		if s.touched = false; s.count > 0 {
			senders, firsts = append(senders, s), append(firsts, s.first().transfer())
		}
	}
	for i, r := range readSenders(set.ledger, firsts) {
		if s := senders[i]; s.count > 0 {
			set.follow(s, r)
			set.reconcile(s, now)
		}
		set.yield()
	}
}

// spend removes a sender's entries below a nonce. The last of those nonces went to confirmed, if that is known.
// It may let go of the lock.
func (set *pendingSet) spend(s *sender, below uint64, confirmed ledger.Transfer) {
	if s.account.Nonce < below {
		s.servedAt = set.height + 1
		// Until the account is read, its old balance stands in. That errs only towards what a block has yet to decide.
		s.follow(accounts.Account{Nonce: below, Balance: s.account.Balance, Frozen: s.account.Frozen})
	}
	for e := s.first(); e != nil && e.nonce < below; e = s.first() {
		switch {
		case confirmed == nil || e.nonce < confirmed.SignedNonce():
			set.remove(e, fateNonceSpent)
		case sameID(e.transfer(), confirmed):
			set.remove(e, fateConfirmed)
		default:
			set.remove(e, fateOutrun)
		}
		set.release(s)
		set.yield()
	}
}

// expiryHeap is a container/heap of the entries that have a last height, soonest first.
type expiryHeap []*entry

func (h expiryHeap) Len() int { return len(h) }

func (h expiryHeap) Less(i, j int) bool {
	return h[i].transfer().ValidUntil() < h[j].transfer().ValidUntil()
}

func (h expiryHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].expiryAt, h[j].expiryAt = int32(i), int32(j)
}

func (h *expiryHeap) Push(x any) {
	e := x.(*entry)
	e.expiryAt, *h = int32(len(*h)), append(*h, e)
}

func (h *expiryHeap) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return e
}
