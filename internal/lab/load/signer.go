package load

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/tallyport/quillway/client/api"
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
	fees    [ledger.DevMXN + 1]atomic.Uint64 // by currency
	cheap   bool
	traced  bool // every index is a plain key's, whatever its bits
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

// setFees has transfers pay the least fee in force, or the chosen one if that is more.
func (s *signer) setFees(chosen uint64, settings api.Settings) {
	for number := range s.fees {
		var least uint64
		if number < len(settings.Currencies) {
			least = settings.Currencies[number].MinFee
		}
		s.fees[number].Store(max(chosen, least))
	}
}

// policyOwner returns the owner of an account, unless that is a plain key.
func (s *signer) policyOwner(index uint64) (owner ledger.DevOwner, ok bool) {
	switch {
	case s.traced || index >= firstUnfunded:
	case index&inPesos != 0:
		return ledger.DevPesos(index &^ inPesos), true
	case index&shared != 0:
		return ledger.DevShared(index &^ shared), true
	}
	return owner, false
}

// key returns an account's address.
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
	if owner, ok := s.policyOwner(index); ok {
		key = owner.Address()
	} else {
		key = ledger.KeyOf(ledger.DevKey(index))
	}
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
	owner, hasPolicy := s.policyOwner(o.from)
	payment := ledger.Payment{To: s.key(o.to), Amount: o.amount, Fee: s.fees[owner.Currency].Load(), Nonce: o.nonce}
	if hasPolicy {
		t, err := owner.Sign(chainID, payment)
		if err != nil {
			panic(err) // the generator makes only payments that are well formed, and a trace names no such account
		}
		return t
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
	o.payload, o.id = hex.EncodeToString(t), t.ID(s.chainID).String()
}
