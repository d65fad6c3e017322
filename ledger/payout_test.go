package ledger_test

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

const payoutVectorsFile = "testdata/payout.json"

func wage(i int) ledger.Row {
	return ledger.Row{To: payee, Amount: 5, Ref: ledger.NamedRef(payer, fmt.Sprint(i))}
}

type draftedPart struct {
	ledger.Payment
	rows     []ledger.Row
	unmarked bool
}

type payoutFile struct {
	Parts []map[string]any `json:"parts"`
}

// draftByHand follows docs/reference/formats.md, and makes whatever a clerk could.
func draftByHand(t *testing.T, change func(parts []draftedPart)) (file payoutFile) {
	const saltAt, countAt, rowsAt = 98 + 24 + 8, 98 + 24 + 24, 98 + 24 + 62
	parts := make([]draftedPart, 3)
	for i := range parts {
		parts[i].Payment = ledger.Payment{Fee: 1, Nonce: 7, Ref: ledger.Ref{1, byte(i)}, Since: uint64(min(i, 1) * 100)}
		parts[i].rows = []ledger.Row{wage(2 * i), wage(2*i + 1)}
	}
	change(parts)
	bodies, covered := [][]byte{}, []byte("quillway/payout/v1")
	for _, part := range parts {
		p, err := part.InBulk(chainID, payer, part.rows)
		require.NoError(t, err)
		body := p.Sign(chainID, ledger.DevKey(0)).Unsigned()
		if !part.unmarked {
			body[countAt] |= 0x80
		}
		bodies, covered = append(bodies, body), slices.Concat(covered, body[:saltAt], body[countAt:rowsAt])
	}
	salt := sha256.Sum256(covered)
	for _, body := range bodies {
		copy(body[saltAt:countAt], salt[:])
		file.Parts = append(file.Parts, map[string]any{"chain_id": chainID, "unsigned": hex.EncodeToString(body), "signatures": struct{}{}})
	}
	return file
}

func readPayout(t *testing.T, file any) (*ledger.Payout, error) {
	data, err := json.Marshal(file)
	require.NoError(t, err)
	payout := new(ledger.Payout)
	return payout, json.Unmarshal(data, payout)
}

// flawedPayouts are files that could pay what their co-signers were not shown.
func flawedPayouts(t *testing.T) map[string]any {
	good := draftByHand(t, func([]draftedPart) {}).Parts
	other := draftByHand(t, func(p []draftedPart) { p[2].rows[0].Amount++ }).Parts
	plain, err := ledger.Payment{To: payee, Amount: 9, Nonce: 7, Fee: 1, Ref: ledger.Ref{1}}.Order(chainID, payer, ledger.Policy{})
	require.NoError(t, err)
	resalted := map[string]any{"chain_id": chainID, "unsigned": other[1]["unsigned"], "signatures": struct{}{}}
	return map[string]any{
		"a lead with a claim":        draftByHand(t, func(p []draftedPart) { p[0].Since = 100 }),
		"two leads":                  draftByHand(t, func(p []draftedPart) { p[1].Since = 0 }),
		"a part that needs no lead":  draftByHand(t, func(p []draftedPart) { p[1].unmarked = true }),
		"a part with another nonce":  draftByHand(t, func(p []draftedPart) { p[1].Nonce++ }),
		"a part with another fee":    draftByHand(t, func(p []draftedPart) { p[2].Fee++ }),
		"a part with another expiry": draftByHand(t, func(p []draftedPart) { p[2].ValidUntil = 500 }),
		"a part with a named ref":    draftByHand(t, func(p []draftedPart) { p[1].Ref = wage(9).Ref }),
		"two parts with one ref":     draftByHand(t, func(p []draftedPart) { p[1].Ref = p[2].Ref }),
		"a row twice":                draftByHand(t, func(p []draftedPart) { p[2].rows[0] = wage(0) }),
		"a row with no ref":          draftByHand(t, func(p []draftedPart) { p[2].rows[0].Ref = ledger.Ref{} }),
		"a total that wraps":         draftByHand(t, func(p []draftedPart) { p[2].rows[0].Amount = 1<<63 - 31 }),
		"a part left out":            payoutFile{good[:2]},
		"parts out of their order":   payoutFile{[]map[string]any{good[0], good[2], good[1]}},
		"a part of another payout":   payoutFile{[]map[string]any{good[0], good[1], other[2]}},
		"a part with another salt":   payoutFile{[]map[string]any{good[0], resalted, good[2]}},
		"a payment by itself":        map[string]any{"parts": []any{plain}},
		"no part":                    map[string]any{"parts": []any{}},
		"a part beside the list":     map[string]any{"parts": good, "bulk": other[2]},
	}
}

func TestAPayoutsFileHasOnlyWhatItsSignersWereShown(t *testing.T) {
	for why, file := range flawedPayouts(t) {
		_, err := readPayout(t, file)
		require.Error(t, err, why)
	}
	payout, err := readPayout(t, draftByHand(t, func([]draftedPart) {}))
	require.NoError(t, err)
	other, err := ledger.NewPayout(chainID, payer, ledger.Policy{}, ledger.Payment{Fee: 1, Nonce: 7, Since: 100}, [][]ledger.Row{{wage(0)}, {wage(1)}})
	require.NoError(t, err)
	require.NoError(t, other.Sign(ledger.DevKey(0)))
	require.Error(t, payout.Merge(other))
	require.Equal(t, 1, payout.Missing())
	count := 0
	for i, shown := range payout.Rows() {
		require.Equal(t, wage(i).Ref, shown.Ref)
		count++
	}
	require.Equal(t, 6, count)
}

// The vectors are for clients in other languages.
func TestThePayoutVectorsAreCurrent(t *testing.T) {
	payout, err := readPayout(t, draftByHand(t, func([]draftedPart) {}))
	require.NoError(t, err)
	require.NoError(t, payout.Sign(ledger.DevKey(0)))
	signed, err := payout.Finish()
	require.NoError(t, err)
	var parts []any
	for _, part := range signed {
		lead := part.LeadStub()
		parts = append(parts, map[string]any{"transfer": hex.EncodeToString(part), "id": part.ID(chainID), "lead_stub": hex.EncodeToString(lead[:])})
	}
	made, err := json.MarshalIndent(map[string]any{"chain_id": chainID, "file": payout, "parts": parts, "refused": flawedPayouts(t)}, "", "\t")
	require.NoError(t, err)
	if *update {
		require.NoError(t, os.WriteFile(payoutVectorsFile, append(made, '\n'), 0o644))
	}
	saved, err := os.ReadFile(payoutVectorsFile)
	require.NoError(t, err)
	require.JSONEq(t, string(saved), string(made), "run go test ./ledger -update")
}
