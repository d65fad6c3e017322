package load

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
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
)

// A signer turns devnet indexes into keys, and operations into bytes. Deriving
// a key costs as much as signing with it, so it remembers them.
type signer struct {
	chainID ledger.Hash
	fee     atomic.Uint64
	cheap   bool
	shipped bool // wallets sign their own transfers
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

func (s *signer) key(index uint64) ledger.Key {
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
	payment, key := ledger.Payment{To: s.key(o.to), Amount: o.amount, Fee: s.fee.Load(), Nonce: o.nonce}, s.private(o.from)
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
	o.payload, o.id = hex.EncodeToString(t), t.ID(s.chainID).String()
}
