package ledger_test

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

const keyVectorsFile = "testdata/keys.json"

// The other clients read the same file.
func TestTheVectorsOfChangedKeysAreWhatThisPackageMakes(t *testing.T) {
	must := func(signed ledger.Transfer, err error) ledger.Transfer {
		require.NoError(t, err)
		return signed
	}
	phone, master := ledger.NewDevOwner(0, 1, ledger.DevKey(5)), ledger.NewDevOwner(0, 1, ledger.DevKey(0))
	change := ledger.KeyChange{Account: payer, Generation: 1, Spender: phone.Policy}
	order, err := change.Order(chainID, master.Policy)
	require.NoError(t, err)
	require.NoError(t, order.Sign(master.Signers[0]))
	sponsored := ledger.Payment{Kind: ledger.Rekey, To: payer, Fee: 2, Approval: approvalBy(t, master, change)}
	rekey := sponsored.Sign(chainID, ledger.DevKey(1))
	keyed := must(ledger.Payment{To: payee, Amount: 250, Generation: 1}.SignAs(chainID, payer, phone.Policy, phone.Signers...))
	full := ledger.Payment{To: payee, Amount: 250, Memo: []byte("rent"), Ref: ledger.NamedRef(payer, "rent"), Since: 9, DeadlineMillis: aDeadline, Generation: 7}
	_, longest := longestRekey(t)

	var transfers, malformed []map[string]any
	for _, v := range []ledger.Transfer{rekey, keyed, must(full.SignAs(chainID, payer, phone.Policy, phone.Signers...)), longest} {
		transfers = append(transfers, map[string]any{
			"transfer": hex.EncodeToString(v), "id": v.ID(chainID), "generation": v.Generation(), "new_generation": v.Approval().Change().Generation, "weight": v.Weight(),
		})
	}
	const afterMemo = 98
	for _, v := range []struct {
		why   string
		of    ledger.Transfer
		at    int
		value byte
	}{
		{"a generation of 0", keyed, afterMemo + 3, 0}, {"a generation of over 24 bits", keyed, afterMemo, 1}, {"a seizure with a generation", keyed, 0, byte(ledger.Seize)},
		{"a change to generation 0", rekey, afterMemo + 3, 0}, {"a spender that needs no key", rekey, afterMemo + 4, 0},
		{"a master with no keys", rekey, afterMemo + 38, 1}, {"an approval that nobody signs", rekey, afterMemo + 74, 0},
	} {
		flawed := slices.Clone(v.of)
		flawed[v.at] = v.value
		_, err := ledger.ParseTransfer(flawed)
		require.ErrorIs(t, err, ledger.ErrMalformed, v.why)
		malformed = append(malformed, map[string]any{"why": v.why, "transfer": hex.EncodeToString(flawed)})
	}
	sponsored.To = payee
	sponsored.Approval, err = ledger.ParseApproval(payee, sponsored.Approval.Bytes())
	require.NoError(t, err)

	made, err := json.MarshalIndent(map[string]any{
		"chain_id": chainID, "transfers": transfers, "malformed": malformed, "forged_approval": hex.EncodeToString(sponsored.Sign(chainID, ledger.DevKey(1))), "key_order": order,
		"records": map[string]any{
			"account": payer, "generation": 1, "policy": phone.Policy,
			"keys": ledger.KeysRecordOf(payer), "spender": ledger.SpenderRecordOf(payer, 1, phone.Policy), "master": ledger.MasterRecordOf(payer, 1, phone.Policy),
		},
	}, "", "\t")
	require.NoError(t, err)
	if *update {
		require.NoError(t, os.WriteFile(keyVectorsFile, append(made, '\n'), 0o644))
	}
	saved, err := os.ReadFile(keyVectorsFile)
	require.NoError(t, err)
	require.JSONEq(t, string(saved), string(made), "run go test ./ledger -update")
}
