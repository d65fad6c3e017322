package cli

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

func TestVerifyKnowsWhatOtherCommandsHaveLearntAndTeachesThemNothing(t *testing.T) {
	var vectors struct {
		Genesis   json.RawMessage
		Knowledge string
		Proofs    []struct{ Name, Proof, Trusted string }
	}
	data, err := os.ReadFile("../../client/testdata/vectors.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &vectors))
	genesis, err := ledger.ParseGenesis(vectors.Genesis)
	require.NoError(t, err)
	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Setenv("XDG_CACHE_HOME", home)
	genesisFile, cache := filepath.Join(home, "genesis.json"), signerCache("", genesis)
	require.NoError(t, os.WriteFile(genesisFile, vectors.Genesis, 0o600))
	proofs, trusted := map[string]string{}, map[string]string{}
	for _, p := range vectors.Proofs {
		proofs[p.Name], trusted[p.Name] = p.Proof, p.Trusted
	}
	verify := func(name string, flags ...string) string {
		var output bytes.Buffer
		command := newVerifyCommand()
		command.SetArgs(append(flags, "-", "--json", "--genesis", genesisFile))
		command.SetIn(strings.NewReader(proofs[name]))
		command.SetOut(&output)
		command.SetErr(&output)
		_ = command.Execute() // the output has the verdict
		return output.String()
	}

	const forgery = "forged by a retired set, below its last block"
	require.Contains(t, verify(forgery), `"valid":true`, "the genesis alone is no defence")
	require.Contains(t, verify("a forged switch, unbeknown"), `"valid":true`)
	_, err = cache.Load()
	require.ErrorIs(t, err, os.ErrNotExist)

	knowledge, err := hex.DecodeString(vectors.Knowledge)
	require.NoError(t, err)
	require.NoError(t, cache.Save(knowledge))
	require.Contains(t, verify(forgery), `"retired"`)
	const saved = "final on the base chain before its signers retired"
	require.Contains(t, verify(saved), `"retired"`)
	require.Contains(t, verify(saved, "--base-checkpoint", trusted[saved]), `"status":"final"`)
	require.Contains(t, verify("after two switches"), `"valid":true`)
	require.Contains(t, verify("a forged switch, unbeknown"), `"conflict"`)
}

func TestNoFalseFieldCanStandBesideAReceiptsTrueOnes(t *testing.T) {
	var vectors struct {
		Genesis json.RawMessage
		Proofs  []struct{ Name, Proof string }
	}
	data, err := os.ReadFile("../../client/testdata/vectors.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &vectors))
	genesis, err := ledger.ParseGenesis(vectors.Genesis)
	require.NoError(t, err)
	verify := func(text string) (*ledger.Proven, error) {
		return verifyReceipt(t.Context(), []byte(text), ledger.NewVerifier(genesis), nil)
	}
	proof := vectors.Proofs[0].Proof
	p, err := verify(proof)
	require.NoError(t, err)
	data, err = json.Marshal(api.Receipt{
		ID: p.ID.String(), Status: p.Claimed(), Height: p.Height, BlockHash: p.BlockHash.String(), TimeMs: uint64(p.Time.UnixMilli()), Receipt: proof,
	})
	require.NoError(t, err)
	honest := string(data)
	_, err = verify(honest)
	require.NoError(t, err)
	for _, text := range []string{honest, proof, proof[:60] + "\r\n" + proof[60:]} { // as editors, shells and mail leave them
		for _, saved := range []string{text, "\ufeff" + text, "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00"} {
			_, err = verify(saved)
			require.NoError(t, err, "%.70q", saved)
		}
	}
	for _, altered := range []string{
		strings.Replace(honest, `"id":`, `"id":"another","ID":`, 1),
		strings.Replace(honest, `"id":`, `"id":"another","id":`, 1),
		strings.Replace(honest, `"id":`, `"amount":"1000","id":`, 1),
		honest + `{"id":"another"}`,
	} {
		_, err = verify(altered)
		require.Error(t, err, "%.120s", altered)
	}
}
