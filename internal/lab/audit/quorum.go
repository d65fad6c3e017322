package audit

import (
	"errors"
	"fmt"
	"math/big"

	curve "github.com/cloudflare/circl/ecc/bls12381"

	"github.com/tallyport/quillway/ledger"
)

var (
	voteSuite       = []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
	possessionSuite = []byte("BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
)

// A jury is a signer set, ready to have its certificates checked.
type jury struct {
	*ledger.SignerSet
	chainID ledger.Hash
	keys    []*curve.G2 // nil where a signer has not proved that it holds its key
}

// newJury also returns why the set is unfit to sign, if it is.
func newJury(chainID ledger.Hash, set *ledger.SignerSet) (*jury, error) {
	j := &jury{SignerSet: set, chainID: chainID, keys: make([]*curve.G2, len(set.Signers))}
	var unfit error
	for i, signer := range set.Signers {
		key := new(curve.G2)
		if key.SetBytes(signer.VoteKey[:]) != nil || !signs(key, signer.VoteKey[:], possessionSuite, signer.Possession) {
			unfit = fmt.Errorf("signer %d has no proof of possession", i)
			continue
		}
		j.keys[i] = key
	}
	return j, unfit
}

// certified checks that signers with at least 70% of the weight made the statement.
func (j *jury) certified(statement ledger.Statement, certificate ledger.Certificate) error {
	var voters []int
	for i := range 8 * len(certificate.Signers) {
		if certificate.Signers[i/8]>>(i%8)&1 == 1 {
			voters = append(voters, i)
		}
	}
	if err := j.voted(statement, voters, certificate.Signature); err != nil {
		return err
	}
	voted, total := new(big.Int), new(big.Int)
	for _, i := range voters {
		voted.Add(voted, new(big.Int).SetUint64(j.Signers[i].Weight))
	}
	for _, signer := range j.Signers {
		total.Add(total, new(big.Int).SetUint64(signer.Weight))
	}
	if total.Sign() == 0 || new(big.Rat).SetFrac(voted, total).Cmp(big.NewRat(70, 100)) < 0 {
		return fmt.Errorf("its signers weigh %v of %v, which is under 70%%", voted, total)
	}
	return nil
}

// voted checks that the signature is the sum of these signers' votes.
func (j *jury) voted(statement ledger.Statement, voters []int, signature ledger.VoteSignature) error {
	var sum curve.G2
	sum.SetIdentity()
	for _, i := range voters {
		if i >= len(j.keys) || j.keys[i] == nil {
			return fmt.Errorf("it names signer %d, who cannot vote", i)
		}
		sum.Add(&sum, j.keys[i])
	}
	if !signs(&sum, statement.Message(j.chainID), voteSuite, signature) {
		return errors.New("its signature is not that of the signers it names")
	}
	return nil
}

// signs checks a BLS signature with another library than nodes use, and one that runs on any processor.
func signs(key *curve.G2, message, suite []byte, signature ledger.VoteSignature) bool {
	var point, hashed curve.G1
	if point.SetBytes(signature[:]) != nil || point.IsIdentity() || key.IsIdentity() {
		return false
	}
	hashed.Hash(message, suite)
	return curve.ProdPairFrac([]*curve.G1{&hashed, &point}, []*curve.G2{new(*key), curve.G2Generator()}, []int{1, -1}).IsIdentity()
}
