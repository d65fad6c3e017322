package sim

import (
	"encoding/binary"

	"github.com/tallyport/quillway/ledger"
)

// keys is a tenure.Crypto whose signatures are 64-bit hashes, which add up as BLS signatures do.
// Anyone could forge them; the liars here use only the keys that they hold.
type keys struct{ self ledger.Key }

func mix(h, word uint64) uint64 {
	h = (h ^ word + 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>31) * 0x94d049bb133111eb
	return h ^ h>>29
}

func mixBytes(h uint64, words []byte) uint64 {
	for ; len(words) > 0; words = words[8:] {
		h = mix(h, binary.LittleEndian.Uint64(words))
	}
	return h
}

func digest(s ledger.Statement) uint64 {
	h := mix(uint64(s.Kind)<<32|uint64(s.Turn.Attempt), 0)
	return mixBytes(mixBytes(mixBytes(mix(h, s.Height), s.Turn.Work[:]), s.Turn.Base[:]), s.Hash[:])
}

func voteOf(number uint64) (vote ledger.VoteSignature) {
	binary.LittleEndian.PutUint64(vote[:], number)
	return vote
}

func (k keys) Sign(s ledger.Statement) (signature ledger.Signature) {
	binary.LittleEndian.PutUint64(signature[:], ^mixBytes(digest(s), k.self[:]))
	return signature
}

func (keys) Verify(key ledger.Key, s ledger.Statement, signature ledger.Signature) bool {
	return keys{key}.Sign(s) == signature
}

func (k keys) Vote(s ledger.Statement) ledger.VoteSignature {
	return voteOf(mixBytes(digest(s), k.self[:]))
}

func (keys) Sum(votes []ledger.VoteSignature, _ ...ledger.VoteHint) (ledger.VoteSignature, error) {
	var sum uint64
	for i := range votes {
		sum += binary.LittleEndian.Uint64(votes[i][:])
	}
	return voteOf(sum), nil
}

func (keys) VerifySum(set *ledger.SignerSet, s ledger.Statement, signers []int, sum ledger.VoteSignature) bool {
	var want uint64
	h := digest(s)
	for _, i := range signers {
		if i >= len(set.Signers) {
			return false
		}
		want += mixBytes(h, set.Signers[i].Key[:])
	}
	return voteOf(want) == sum
}

// certificateBy adds up the votes of a group's members in a set, whatever they weigh.
func certificateBy(voters group, set *ledger.SignerSet, s ledger.Statement) ledger.Certificate {
	signers, votes := ledger.NewBitmap(len(set.Signers)), []ledger.VoteSignature{}
	for i := range set.Signers {
		if key := set.Signers[i].Key; voters.has(idOf(key)) {
			signers.Set(i)
			votes = append(votes, keys{key}.Vote(s))
		}
	}
	sum, _ := keys{}.Sum(votes) // it cannot fail
	return ledger.Certificate{Signers: signers, Signature: sum}
}
