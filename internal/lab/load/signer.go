package load

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/ledger"
)

const (
	keyShards = 64
	// maxCachedKeys take about 300 MB. Others are derived each time they are needed.
	maxCachedKeys = 4 << 20
	// maxDerivedKeys take 2 GB. A great load derives them before it begins.
	maxDerivedKeys = 32 << 20
)

// A signer turns devnet indexes into keys, and operations into bytes. Deriving
// a key costs as much as signing with it, so it remembers them.
type signer struct {
	chainID ledger.Hash
	fee     atomic.Uint64
	cheap   bool
	claims  *claims // nil if no transfer has a ref
	shipped bool    // wallets sign their own transfers
	first   uint64  // the index of derived[0]
	derived []expandedKey
	shards  [keyShards]struct {
		sync.Mutex
		keys map[uint64]ledger.Key
	}
}

func newSigner(chainID ledger.Hash) *signer {
	s := &signer{chainID: chainID}
	for i := range s.shards {
		s.shards[i].keys = map[uint64]ledger.Key{}
	}
	return s
}

// deriveKeys derives a range of keys on every core. It must come before any other use of the signer.
func (s *signer) deriveKeys(ctx context.Context, first, count uint64) {
	keys := make([]expandedKey, min(count, maxDerivedKeys))
	inShares(len(keys), runtime.GOMAXPROCS(0), func() bool { return true }, func(i int) {
		if ctx.Err() == nil {
			key := ledger.DevKey(first + uint64(i))
			keys[i] = expand([ed25519.SeedSize]byte(key), ledger.KeyOf(key))
		}
	})
	if ctx.Err() == nil {
		s.first, s.derived = first, keys
	}
}

func (s *signer) key(index uint64) ledger.Key {
	if i := index - s.first; i < uint64(len(s.derived)) {
		return s.derived[i].public
	}
	if index >= firstUnfunded {
		return ledger.IdleAccount(index) // it only ever receives
	}
	shard := &s.shards[index%keyShards]
	shard.Lock()
	key, ok := shard.keys[index]
	shard.Unlock()
	if ok {
		return key
	}
	key = ledger.KeyOf(ledger.DevKey(index))
	shard.Lock()
	defer shard.Unlock()
	if len(shard.keys) < maxCachedKeys/keyShards {
		shard.keys[index] = key
	}
	return key
}

// private is ledger.DevKey, without deriving the public key again.
func (s *signer) private(index uint64) ed25519.PrivateKey {
	if index >= firstUnfunded {
		return ledger.DevKey(index)
	}
	seed, key := sha256.Sum256(strconv.AppendUint([]byte("quillway/dev/"), index, 10)), s.key(index)
	return append(seed[:], key[:]...)
}

func (s *signer) sign(chainID ledger.Hash, o *op) ledger.Transfer {
	if o.rows > 0 {
		return s.signBulk(o)
	}
	payment := ledger.Payment{To: s.key(o.to), Amount: o.amount, Fee: s.fee.Load(), Nonce: o.nonce}
	if s.claims != nil && !s.claims.onlyBulks && o.name != junkFutureNonce {
		s.claims.claim(&payment)
	}
	if i := o.from - s.first; s.cheap && i < uint64(len(s.derived)) {
		return s.derived[i].signCheaply(chainID, payment)
	}
	key := s.private(o.from)
	if s.cheap {
		return SignCheaply(chainID, payment, [ed25519.SeedSize]byte(key), ledger.KeyOf(key))
	}
	return payment.Sign(chainID, key)
}

// fill works out an operation's payload and id.
func (s *signer) fill(o *op) {
	var t ledger.Transfer
	switch {
	case o.kind == history.OpRead:
		o.payload = s.key(o.from).String()
		return
	case o.kind == history.OpFault, o.name == junkOversized, o.name == junkSlow, o.kind == history.OpTransfer && s.shipped:
		return
	case o.name == junkGarbage:
		noise := sha256.Sum256(strconv.AppendUint(nil, o.to, 10))
		o.payload = hex.EncodeToString(noise[:1+rand.IntN(len(noise))])
		return
	case o.name == junkWrongChain:
		t = s.sign(ledger.Hash{1}, o)
	case o.name == junkBadSignature:
		// Changing the amount leaves a signature that takes a whole check to refuse.
		t = s.sign(s.chainID, o)
		t[1+2*len(ledger.Key{})+7] ^= 2
	default:
		t = s.sign(s.chainID, o)
	}
	id := t.ID(s.chainID)
	both := string(hex.AppendEncode(hex.AppendEncode(make([]byte, 0, 2*(len(t)+len(id))), t), id[:])) // one allocation, where there would be four
	o.payload, o.id = both[:2*len(t)], both[2*len(t):]
}
