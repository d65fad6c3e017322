package marks

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

const (
	// maxBallots is how many of each signer's votes are kept: those of its fork, and of the one that it has just left.
	maxBallots = 2 * MaxOwn
	// forgerUnheard is how long a signer is ignored after a false signature, so that forgeries cost a pairing a minute.
	forgerUnheard = time.Minute
)

// A ballot is a vote that came over its signer's own connection.
type ballot struct {
	*Vote
	checked bool // by itself, and found genuine
}

// A tally adds up one signer set's votes for marks that the chain lacks.
type tally struct {
	crypto   tenure.Crypto
	signers  *ledger.SignerSet
	ballots  [][]ballot // by signer, oldest first
	weights  map[ledger.Mark]uint64
	forgedAt []time.Time // by signer
	newest   *ledger.CertifiedMark
	grown    bool // a weight has reached a quorum since the last count
}

func newTally(crypto tenure.Crypto, signers *ledger.SignerSet) tally {
	n := len(signers.Signers)
	return tally{crypto: crypto, signers: signers, ballots: make([][]ballot, n), weights: map[ledger.Mark]uint64{}, forgedAt: make([]time.Time, n)}
}

func (t *tally) hears(now time.Time, signer int) bool {
	return now.Sub(t.forgedAt[signer]) >= forgerUnheard
}

func (t *tally) isNews(mark ledger.Mark) bool {
	return t.newest == nil || mark.BaseHeight > t.newest.BaseHeight
}

func (t *tally) find(signer int, mark ledger.Mark) int {
	return slices.IndexFunc(t.ballots[signer], func(b ballot) bool { return b.Mark == mark })
}

func (t *tally) addVote(now time.Time, signer int, vote *Vote) {
	if !t.hears(now, signer) || t.find(signer, vote.Mark) >= 0 {
		return
	}
	if len(t.ballots[signer]) == maxBallots {
		oldest := t.ballots[signer][0].Mark
		t.drop(signer, func(b ballot) bool { return b.Mark == oldest })
	}
	t.ballots[signer] = append(t.ballots[signer], ballot{Vote: vote})
	t.weights[vote.Mark] += t.signers.Signers[signer].Weight
	t.grown = t.grown || t.signers.IsQuorum(t.weights[vote.Mark])
}

func (t *tally) addProof(now time.Time, signer int, proof *ledger.CertifiedMark) {
	if !t.hears(now, signer) || !t.isNews(proof.Mark) {
		return
	}
	if tenure.Certified(t.crypto, t.signers, proof.Statement(), proof.Certificate) {
		t.newest = proof
	} else {
		t.forgedAt[signer] = now
	}
}

func (t *tally) drop(signer int, which func(ballot) bool) {
	t.ballots[signer] = slices.DeleteFunc(t.ballots[signer], func(b ballot) bool {
		if !which(b) {
			return false
		}
		if t.weights[b.Mark] -= t.signers.Signers[signer].Weight; t.weights[b.Mark] == 0 {
			delete(t.weights, b.Mark)
		}
		return true
	})
}

// forgetBelow drops all that cannot follow the chain's new mark.
func (t *tally) forgetBelow(reached ledger.Mark) {
	for signer := range t.ballots {
		t.drop(signer, func(b ballot) bool { return !b.Supersedes(reached) })
	}
	if t.newest != nil && !t.newest.Supersedes(reached) {
		t.newest, t.grown = nil, true
	}
}

// count certifies the newest mark that a quorum has voted for. That takes one pairing, unless a vote is forged.
func (t *tally) count(now time.Time) {
	for t.grown {
		mark, found := t.newestWithQuorum()
		t.grown = found && !t.certify(mark) && t.dropForgers(now, mark) // what is left may still be a quorum
	}
}

func (t *tally) newestWithQuorum() (newest ledger.Mark, found bool) {
	for mark, weight := range t.weights {
		// Two forks can each have a quorum at one height. Their hashes decide, so that the order of the map does not.
		later := mark.BaseHeight > newest.BaseHeight || mark.BaseHeight == newest.BaseHeight && slices.Compare(mark.BaseHash[:], newest.BaseHash[:]) > 0
		if later && t.signers.IsQuorum(weight) && t.isNews(mark) {
			newest, found = mark, true
		}
	}
	return newest, found
}

func (t *tally) certify(mark ledger.Mark) bool {
	certificate := ledger.Certificate{Signers: ledger.NewBitmap(len(t.ballots))}
	var signatures []ledger.VoteSignature
	for signer := range t.ballots {
		if i := t.find(signer, mark); i >= 0 {
			certificate.Signers.Set(signer)
			signatures = append(signatures, t.ballots[signer][i].Signature)
		}
	}
	var err error
	if certificate.Signature, err = t.crypto.Sum(signatures); err != nil || !tenure.Certified(t.crypto, t.signers, mark.Statement(), certificate) {
		return false
	}
	t.newest = &ledger.CertifiedMark{Mark: mark, Signers: t.signers.Hash(), Certificate: certificate}
	return true
}

// dropForgers checks each vote for a mark by itself, once at most, and reports whether any was forged.
func (t *tally) dropForgers(now time.Time, mark ledger.Mark) (found bool) {
	for signer := range t.ballots {
		i := t.find(signer, mark)
		if i < 0 || t.ballots[signer][i].checked {
			continue
		}
		b := &t.ballots[signer][i]
		if b.checked = t.crypto.VerifySum(t.signers, mark.Statement(), []int{signer}, b.Signature); !b.checked {
			t.drop(signer, func(ballot) bool { return true })
			t.forgedAt[signer], found = now, true
		}
	}
	return found
}
