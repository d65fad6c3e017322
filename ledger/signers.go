package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyport/quillway/ledger/codec"
)

// Bounds on a signer set. Together they keep quorum arithmetic far from overflow.
const (
	MaxSigners   = 1024
	MaxWeight    = 1 << 48
	maxNameBytes = 64
)

// Signer is one member of a signer set.
type Signer struct {
	Name       string        `json:"name"`
	Key        Key           `json:"key"` // identifies its connections
	VoteKey    VoteKey       `json:"vote_key"`
	Possession VoteSignature `json:"possession"`
	Weight     uint64        `json:"weight"`
	Address    string        `json:"address"`
}

// Code implements codec.Value.
func (s *Signer) Code(c *codec.Codec) {
	c.String(&s.Name, maxNameBytes)
	s.Key.Code(c)
	c.Fixed(s.VoteKey[:])
	c.Fixed(s.Possession[:])
	c.U64(&s.Weight)
	c.String(&s.Address, MaxAddressBytes)
}

// SignerSet is the signers of some run of heights. It must not change once a method has been called.
type SignerSet struct {
	Generation uint64   `json:"generation"` // 0 at genesis, and one more after each change of signers
	Signers    []Signer `json:"signers"`

	summarise sync.Once
	hash      Hash
	total     uint64
	indexes   map[Key]int

	decompress sync.Once
	points     []*keyPoint // nil for a key that is not a point
}

// Code implements codec.Value.
func (s *SignerSet) Code(c *codec.Codec) {
	c.U64(&s.Generation)
	codec.List(c, &s.Signers, MaxSigners)
}

func (s *SignerSet) summary() *SignerSet {
	s.summarise.Do(func() {
		s.hash = hashOf("signers", s)
		s.indexes = make(map[Key]int, len(s.Signers))
		for i, signer := range s.Signers {
			s.total += signer.Weight
			s.indexes[signer.Key] = i
		}
	})
	return s
}

func (s *SignerSet) point(i int) *keyPoint {
	s.decompress.Do(func() {
		for _, signer := range s.Signers {
			s.points = append(s.points, decodeKey(signer.VoteKey))
		}
	})
	return s.points[i]
}

// Hash identifies the set.
func (s *SignerSet) Hash() Hash { return s.summary().hash }

// Total is the weight of all signers.
func (s *SignerSet) Total() uint64 { return s.summary().total }

// Index finds a signer by its node key.
func (s *SignerSet) Index(key Key) (int, bool) {
	i, ok := s.summary().indexes[key]
	return i, ok
}

// IsQuorum reports whether a weight is at least 70% of the total.
func (s *SignerSet) IsQuorum(weight uint64) bool { return 10*weight >= 7*s.Total() }

// Weight adds up the signers in a bitmap.
func (s *SignerSet) Weight(signers Bitmap) (weight uint64) {
	for i := range s.Signers {
		if signers.Has(i) {
			weight += s.Signers[i].Weight
		}
	}
	return weight
}

// Verify checks that a quorum of this set voted for the statement.
func (s *SignerSet) Verify(chainID Hash, statement Statement, certificate Certificate) error {
	if err := s.checkQuorum(certificate.Signers); err != nil {
		return err
	}
	return s.VerifyVotes(chainID, statement, certificate.Signers.Indexes(), certificate.Signature)
}

func (s *SignerSet) checkQuorum(signers Bitmap) error {
	if len(signers) != (len(s.Signers)+7)/8 {
		return errors.New("the certificate is for a signer set of another size")
	}
	for i := len(s.Signers); i < 8*len(signers); i++ {
		if signers.Has(i) {
			return fmt.Errorf("there is no signer %d", i)
		}
	}
	if weight := s.Weight(signers); !s.IsQuorum(weight) {
		return fmt.Errorf("the certificate has weight %d of %d, which is under 70%%", weight, s.Total())
	}
	return nil
}

// VerifyVotes checks that signature is the sum of these signers' votes, whatever their weight.
func (s *SignerSet) VerifyVotes(chainID Hash, statement Statement, signers []int, signature VoteSignature) error {
	key, err := s.keyOf(signers)
	if err != nil {
		return err
	}
	return verifyVote(key, statement.Message(chainID), voteSuite, signature)
}

// keyOf adds up some signers' keys, and makes sure that the sum is in its group.
func (s *SignerSet) keyOf(signers []int) (*keyPoint, error) {
	keys := make([]*keyPoint, 0, len(signers))
	for _, i := range signers {
		if i < 0 || i >= len(s.Signers) || s.point(i) == nil {
			return nil, fmt.Errorf("there is no signer %d", i)
		}
		keys = append(keys, s.point(i))
	}
	if len(keys) == 0 {
		return nil, errBadVote
	}
	sum := sumKeys(keys)
	if !s.isInGroup(sum) {
		return nil, errBadVote
	}
	return sum, nil
}

// keyTests is what is known of whether one set's keys are in their group.
type keyTests struct {
	sums   atomic.Int64
	all    sync.Once
	allFit bool
}

// keyTestsBySet is apart from the sets, so that equal sets stay equal however often each is used.
var keyTestsBySet, _ = lru.New[Hash, *keyTests](16) // it fails only for a size below 1

// isInGroup tests a sum of this set's keys. A node checks certificates without end, and a wallet perhaps one. So sums are
// tested until that has cost as much as testing every key would, and then the keys are, once.
func (s *SignerSet) isInGroup(sum *keyPoint) bool {
	tests, known := keyTestsBySet.Get(s.Hash())
	if !known {
		tests = new(keyTests)
		keyTestsBySet.Add(s.Hash(), tests)
	}
	if tests.sums.Add(1) <= int64(len(s.Signers)) {
		return isPublicKey(sum)
	}
	tests.all.Do(func() {
		tests.allFit = !slices.ContainsFunc(s.points, func(key *keyPoint) bool { return key == nil || !isPublicKey(key) })
	})
	return tests.allFit || isPublicKey(sum)
}

// Validate checks that the set is fit to sign. It costs about a millisecond for each signer.
func (s *SignerSet) Validate() error { return s.validateAfter(new(SignerSet)) }

// validateAfter takes the keys that the set shares with an earlier, fit set as checked.
func (s *SignerSet) validateAfter(earlier *SignerSet) error {
	if len(s.Signers) == 0 || len(s.Signers) > MaxSigners {
		return fmt.Errorf("a signer set has 1 to %d signers, not %d", MaxSigners, len(s.Signers))
	}
	proven := make(map[VoteKey]VoteSignature, len(earlier.Signers))
	for _, signer := range earlier.Signers {
		proven[signer.VoteKey] = signer.Possession
	}
	voteKeys := make(map[VoteKey]bool, len(s.Signers))
	for i, signer := range s.Signers {
		possession, stays := proven[signer.VoteKey]
		if err := s.validateSigner(i, voteKeys[signer.VoteKey], stays && possession == signer.Possession); err != nil {
			return fmt.Errorf("signer %d (%.64s): %w", i, signer.Name, err)
		}
		voteKeys[signer.VoteKey] = true
	}
	return nil
}

func (s *SignerSet) validateSigner(i int, voteKeyTaken, proven bool) error {
	signer := &s.Signers[i]
	switch last, _ := s.Index(signer.Key); {
	case last != i || voteKeyTaken:
		return errors.New("another signer has the same key")
	case len(signer.Name) > maxNameBytes || len(signer.Address) > MaxAddressBytes:
		return fmt.Errorf("a name has at most %d bytes and an address %d", maxNameBytes, MaxAddressBytes)
	case signer.Weight == 0 || signer.Weight > MaxWeight:
		return fmt.Errorf("its weight must be from 1 to %d", uint64(MaxWeight))
	case len(s.Signers) >= 4 && 10*signer.Weight > 3*s.Total():
		return errors.New("it holds more than 30% of the weight, so it could stop the chain alone")
	case proven:
	case s.point(i) == nil || !isPublicKey(s.point(i)):
		return errors.New("its vote key is not a BLS public key")
	case verifyVote(s.point(i), signer.VoteKey[:], possessionSuite, signer.Possession) != nil:
		return errors.New("its proof of possession does not match its vote key")
	}
	return nil
}

// Switch begins a new epoch, from the height after the block that carries it.
type Switch struct {
	Epoch    uint64     // its number, which keeps an approval from being used twice
	Signers  *SignerSet // nil if they stay
	Settings *Settings
	Approval Certificate // by the set in force before it
}

// switchTerms are a Switch without its approval.
type switchTerms Switch

func (s *switchTerms) Code(c *codec.Codec) {
	if c.Decoding() {
		s.Settings = new(Settings)
	}
	c.U64(&s.Epoch)
	codec.Optional(c, &s.Signers)
	s.Settings.Code(c)
}

// Statement is what the approval covers: all the rest.
func (s *Switch) Statement() Statement {
	return Statement{Kind: KindApprove, Hash: hashOf("switch", (*switchTerms)(s))}
}

// Verify checks that the switch follows this epoch, that the epoch's signers approved it, and that a
// network could run after it.
func (s *Switch) Verify(chainID Hash, epoch uint64, current *SignerSet) error {
	if s.Epoch != epoch+1 {
		return fmt.Errorf("the switch begins epoch %d, but the next one is %d", s.Epoch, epoch+1)
	}
	if err := current.Verify(chainID, s.Statement(), s.Approval); err != nil {
		return fmt.Errorf("approval of the switch: %w", err)
	}
	if err := s.Settings.Validate(); err != nil || s.Signers == nil {
		return err
	}
	if s.Signers.Generation != current.Generation+1 {
		return fmt.Errorf("the new signer set has generation %d, but the next one is %d", s.Signers.Generation, current.Generation+1)
	}
	return s.Signers.validateAfter(current)
}

// Code implements codec.Value.
func (s *Switch) Code(c *codec.Codec) {
	(*switchTerms)(s).Code(c)
	s.Approval.Code(c)
}
