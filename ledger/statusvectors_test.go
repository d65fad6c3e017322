package ledger_test

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// statusVectors are cases of rule version 4 that the clients in other languages must judge alike.
type statusVectors struct {
	Genesis  *ledger.Genesis `json:"genesis"`
	Nonce    ledger.Hash     `json:"nonce"`
	Present  []presentVector `json:"present"`
	Receipts []savedVector   `json:"saved_receipts"`
	// Head is that of a switch block which brings a mark, and HeadFinal is that mark's final height.
	Head      string `json:"head"`
	HeadFinal uint64 `json:"head_final"`
}

type presentVector struct {
	Name  string `json:"name"`
	Proof string `json:"proof"`
	Valid bool   `json:"valid"`
}

// A savedVector is a receipt whose signers have retired, and the heaviest base fork from height 1 on.
type savedVector struct {
	Name    string              `json:"name"`
	Receipt string              `json:"receipt"`
	Fork    []ledger.BaseHeader `json:"fork"`
	Holds   bool                `json:"holds"`
}

var vectorNonce = ledger.Hash{7}

// fourSigners needs three of them for a quorum.
func fourSigners() tale {
	s := newTale()
	s.signers = ledgertest.NewSigners(0, 1, 1, 1, 1)
	s.tip = s.signers.Genesis().Tip()
	s.blocks = []ledger.Signed{s.tip.Signed}
	for i := range s.transfers {
		s.transfers[i] = ledger.Payment{Amount: 1, Nonce: uint64(i)}.Sign(s.chainID(), ledger.DevKey(0))
	}
	return s
}

func presentVectors() (vectors []presentVector) {
	s := fourSigners().plain().plain()
	switched := s.handOver()
	prove := func(name string, valid bool, s tale, answering *ledgertest.Signers, edit func(*ledger.PresentProof)) {
		p := answering.Attest(s.chainID(), vectorNonce, s.tip.Height)
		p.Header = ledger.HeaderProof{Header: s.tip.Header, Certificate: s.tip.Certificate, Switches: s.lineage()}
		edit(p)
		vectors = append(vectors, presentVector{name, hex.EncodeToString(codec.Encode(p)), valid})
	}
	signAgain := func(p *ledger.PresentProof) {
		for i := range p.Attestations {
			a := &p.Attestations[i]
			a.Signature = ledger.Sign(s.signers.Keys[a.Signer], a.Message(s.chainID(), p.Question()))
		}
	}
	saying := func(edit func(*ledger.Report)) func(*ledger.PresentProof) {
		return func(p *ledger.PresentProof) {
			edit(&p.Attestations[1].Report)
			signAgain(p)
		}
	}
	asIs := func(*ledger.PresentProof) {}
	prove("after a change of signers, by the new set", true, switched, switched.signers, asIs)
	prove("after a change of signers, by the old set", false, switched, s.signers, asIs)
	prove("of a change of signers that it does not show", false, switched, s.signers, func(p *ledger.PresentProof) { p.Header.Switches = nil })
	for _, c := range []struct {
		name  string
		valid bool
		edit  func(*ledger.PresentProof)
	}{
		{"by all", true, asIs},
		{"by a bare quorum", true, func(p *ledger.PresentProof) { p.Attestations = p.Attestations[1:] }},
		{"by a signer that is behind", true, saying(func(r *ledger.Report) { r.Height, r.LastSigned = 1, 1 })},
		{"for one of several nonces", true, func(p *ledger.PresentProof) {
			root, paths := ledger.MerklePaths([]ledger.Hash{{1}, {2}, {3}, p.Root, {5}})
			p.Root, p.Position, p.Count, p.Path = root, 3, 5, paths[3]
			signAgain(p)
		}},
		{"by half", false, func(p *ledger.PresentProof) { p.Attestations = p.Attestations[2:] }},
		{"by one signer three times", false, func(p *ledger.PresentProof) { p.Attestations = slices.Repeat(p.Attestations[:1], 3) }},
		{"by a signer that the set lacks", false, func(p *ledger.PresentProof) { p.Attestations[3].Signer = 4 }},
		{"for another nonce", false, func(p *ledger.PresentProof) { p.Root[31]++; signAgain(p) }},
		{"with answers to another question", false, func(p *ledger.PresentProof) {
			p.Attestations = s.signers.Attest(s.chainID(), ledger.Hash{8}, s.tip.Height).Attestations
		}},
		{"by a signer that has a later block", false, saying(func(r *ledger.Report) { r.Height++ })},
		{"by a signer that has signed a later block", false, saying(func(r *ledger.Report) { r.LastSigned++ })},
		{"by a signer that is catching up", false, saying(func(r *ledger.Report) { r.CatchingUp = true })},
		{"with an answer that was changed", false, func(p *ledger.PresentProof) { p.Attestations[0].Height-- }},
		{"of an earlier block", false, func(p *ledger.PresentProof) {
			p.Header.Header, p.Header.Certificate = s.blocks[1].Header, s.blocks[1].Certificate
		}},
		{"of a block that nobody signed", false, func(p *ledger.PresentProof) { p.Header.Header.Height++ }},
	} {
		prove(c.name, c.valid, s, s.signers, c.edit)
	}
	return vectors
}

// savedVectors buries a receipt in base blocks 1 to 6, which are dated an hour from the block in which its signers retire.
func savedVectors() (vectors []savedVector, retirement ledger.Signed) {
	for _, c := range []struct {
		name  string
		read  int // the base height that the signers had marked when they retired
		dated time.Duration
		holds bool
	}{
		{"final in the marked base block, though dated later", 6, time.Hour, true},
		{"final below the marked base block", 8, -time.Hour, true},
		{"final above the marked base block, though dated earlier", 5, -time.Hour, false},
		{"of signers that retired before any mark", 0, -time.Hour, false},
	} {
		s := fourSigners().plain()
		r, base := s.receipt(1), s.tip.Genesis.Base
		r.Settlement = new(ledger.Settlement)
		bury(s.tip.Genesis, r.Settlement, ledgertest.Carrier(new(s.tip.Anchor()).Op(), nil))
		var fork []ledger.BaseHeader
		for parent := base.Header.Hash(); len(fork) < 8; parent = fork[len(fork)-1].Hash() {
			fork = append(fork, ledger.NewBaseHeader(parent, r.Settlement.BaseHeaders[0].Root(), s.tip.Time().Add(c.dated), base.EasiestBits))
		}
		r.Settlement.BaseHeaders, r.Settlement.BaseTip = fork[:ledger.FinalDepth], fork[ledger.FinalDepth-1].Hash()
		s = s.add(func(h *ledger.Head) {
			if c.read > 0 {
				s.signers.SetMark(s.chainID(), h, ledger.Mark{BaseHeight: base.Height + uint64(c.read), BaseHash: fork[c.read-1].Hash(), Anchored: 1, Final: 1})
			}
			s.signers.SwitchTo(s.chainID(), h, ledgertest.NewSigners(1, 1).Set)
		})
		if r.Switches = s.lineage(); c.holds {
			retirement = s.tip.Signed
		}
		vectors = append(vectors, savedVector{c.name, hex.EncodeToString(r.Bytes()), fork, c.holds})
	}
	return vectors, retirement
}

func TestOnlyAQuorumsAnswersToTheNonceProveThePresent(t *testing.T) {
	for _, vector := range presentVectors() {
		data, _ := hex.DecodeString(vector.Proof)
		proof, err := ledger.ParsePresentProof(data)
		require.NoError(t, err)
		err = fourSigners().verifier().Present(proof, vectorNonce)
		require.Equal(t, vector.Valid, err == nil, "%s: %v", vector.Name, err)
	}
}

func TestSignersWhoAreKnownToHaveRetiredCannotProveThePresent(t *testing.T) {
	s := fourSigners().plain()
	later := s.plain().handOver()
	proof := s.signers.Attest(s.chainID(), vectorNonce, 1)
	proof.Header = ledger.HeaderProof{Header: s.tip.Header, Certificate: s.tip.Certificate, Retirement: later.receipt(1).Retirement}
	require.ErrorIs(t, later.told(t).Present(proof, vectorNonce), ledger.ErrRetired)
}

func TestRetiredKeysAreBelievedByBaseHeightsAndByNoDate(t *testing.T) {
	s := fourSigners()
	vectors, _ := savedVectors()
	for _, vector := range vectors {
		data, _ := hex.DecodeString(vector.Receipt)
		r, err := ledger.ParseReceipt(data)
		require.NoError(t, err)
		holds := func(trusted ledger.BaseChain) bool {
			_, err := s.verifier().SavedReceipt(t.Context(), r, trusted)
			require.True(t, err == nil || errors.Is(err, ledger.ErrRetired), err)
			return err == nil
		}
		var file []byte
		for _, header := range vector.Fork {
			file = append(file, header[:]...)
		}
		headers, err := ledger.ParseHeaderFile(file)
		require.NoError(t, err)
		require.Equal(t, vector.Holds, holds(headers), vector.Name)
		require.Equal(t, vector.Holds, holds(ledger.BaseHeights{r.Settlement.BaseTip: s.tip.Genesis.Base.Height + ledger.FinalDepth}), vector.Name)
		require.False(t, holds(ledger.Checkpoints{r.Settlement.BaseTip: true}), "%s, with no height", vector.Name)
	}
}

func TestACheckpointMayNameItsHeight(t *testing.T) {
	hash, known := ledger.Hash{1}, ledger.BaseHeights{}
	require.NoError(t, known.Add(hash.Reversed().String()+"@12"))
	require.NoError(t, known.Add(ledger.Hash{2}.String()))
	require.Equal(t, ledger.BaseHeights{hash: 12, hash.Reversed(): 12, {2}: 0, ledger.Hash{2}.Reversed(): 0}, known)
	for _, text := range []string{hash.String() + "@", hash.String() + "@-1", "12@" + hash.String(), "@12"} {
		require.Error(t, known.Add(text), text)
	}
}

func TestTheStatusVectorsAreCurrent(t *testing.T) {
	const file = "testdata/status.json"
	saved, retirement := savedVectors()
	made, err := json.MarshalIndent(statusVectors{
		fourSigners().tip.Genesis, vectorNonce, presentVectors(), saved, hex.EncodeToString(codec.Encode(&retirement)), retirement.Mark.Final,
	}, "", " ")
	require.NoError(t, err)
	if *update {
		require.NoError(t, os.WriteFile(file, made, 0o644))
	}
	kept, err := os.ReadFile(file)
	require.NoError(t, err)
	require.True(t, string(made) == string(kept), "a format has changed; if that is meant, run `go test ./ledger -run StatusVectors -update`")
}

func BenchmarkPresent(b *testing.B) {
	for _, count := range []int{4, 200} {
		b.Run(fmt.Sprint(count, "signers"), func(b *testing.B) {
			signers := ledgertest.NewSigners(0, slices.Repeat([]uint64{1}, count)...)
			genesis := signers.Genesis()
			signed := signers.Sign(genesis.ChainID(), signers.Next(genesis.Tip()).Head)
			proof := signers.Attest(genesis.ChainID(), vectorNonce, 1)
			proof.Attestations, proof.Header = proof.Attestations[:(7*count+9)/10], ledger.HeaderProof{Header: signed.Header, Certificate: signed.Certificate}
			for b.Loop() {
				require.NoError(b, ledger.NewVerifier(genesis).Present(proof, vectorNonce))
			}
			b.ReportMetric(float64(len(codec.Encode(proof))), "bytes")
		})
	}
}
