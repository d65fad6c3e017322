package ledger_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func approvalBy(t testing.TB, master ledger.DevOwner, change ledger.KeyChange) ledger.Approval {
	order, err := change.Order(chainID, master.Policy)
	require.NoError(t, err)
	for _, signer := range master.Signers[:master.Policy.Needed] {
		require.NoError(t, order.Sign(signer))
	}
	approval, err := order.Finish()
	require.NoError(t, err)
	return approval
}

func longestRekey(t testing.TB) (ledger.Payment, ledger.Transfer) {
	owner := ownerOf(ledger.MaxNeeded, ledger.MaxPolicyKeys)
	approval := approvalBy(t, owner, ledger.KeyChange{Account: owner.Address(), Generation: ledger.MaxGeneration, Spender: owner.Policy, Master: owner.Policy})
	payment := ledger.Payment{
		Kind: ledger.Rekey, To: owner.Address(), Memo: make([]byte, ledger.MaxMemoBytes), Tag: []byte{}, Ref: ledger.Ref{1}, DeadlineMillis: 7, Generation: 3, Approval: approval,
	}
	rekey, err := owner.Sign(chainID, payment)
	require.NoError(t, err)
	return payment, rekey
}

func TestTheLongestTransferIsARekey(t *testing.T) {
	payment, rekey := longestRekey(t)
	require.Equal(t, []int{1236, ledger.MaxTransferBytes, ledger.MaxTransferWeight}, []int{len(rekey), len(rekey), rekey.Weight()})
	require.Equal(t, payment, rekey.Payment())
	require.ErrorIs(t, rekey.CheckRules(3), ledger.ErrNeedsVersion4)
}

func TestEveryByteOfARekeyIsSignedAndNoCutOfItParses(t *testing.T) {
	_, rekey := longestRekey(t)
	for i := range rekey {
		_, err := ledger.ParseTransfer(rekey[:i:i])
		require.Error(t, err, "cut at %d", i)
		damaged := slices.Clone(rekey)
		damaged[i] ^= 1
		if parsed, err := ledger.ParseTransfer(damaged); err == nil {
			require.False(t, parsed.Verify(chainID), "byte %d", i)
		}
	}
}

func TestASponsorCannotForgeTheMastersApproval(t *testing.T) {
	payment, good := longestRekey(t)
	owner := ownerOf(ledger.MaxNeeded, ledger.MaxPolicyKeys)
	damaged := slices.Clone(payment.Approval.Bytes())
	damaged[len(damaged)-40] ^= 1
	for account, data := range map[ledger.Key][]byte{owner.Address(): damaged, ledger.DevPesos(1).Address(): payment.Approval.Bytes()} {
		approval, err := ledger.ParseApproval(account, data)
		require.NoError(t, err)
		require.False(t, approval.Verify(chainID))
		payment.To, payment.Approval = account, approval
		forged, err := owner.Sign(chainID, payment)
		require.NoError(t, err)
		for _, isWide := range []bool{false, true} {
			ledger.SetWideCheck(isWide)
			batch := []ledger.Transfer{good, forged, good}
			require.True(t, ledger.AllSigned(chainID, batch[2:]) && ledger.AllSigned(chainID, []ledger.Transfer{good, good}))
			require.False(t, ledger.AllSigned(chainID, batch))
			require.Equal(t, []bool{true, false, true}, ledger.CheckSignatures(chainID, batch))
		}
	}
	require.False(t, good.Approval().Verify(ledger.Hash{7, 7}), "on another network")
}

func TestAKeyOrderTravelsAsAFileThatCannotBeEdited(t *testing.T) {
	master, phone := ownerOf(2, 3), ledger.SoleKey(ledger.KeyOf(ledger.DevKey(9)))
	change := ledger.KeyChange{Account: master.Address(), Generation: 1, Spender: phone}
	order, err := change.Order(chainID, master.Policy)
	require.NoError(t, err)
	var copies [2]ledger.KeyOrder
	for i := range copies {
		file, err := json.Marshal(order)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(file, &copies[i]))
		require.NoError(t, copies[i].Sign(master.Signers[i]))
	}
	require.Error(t, order.Sign(ledger.DevKey(9)))
	_, err = copies[0].Finish()
	require.ErrorContains(t, err, "1 of the 2 signatures")
	require.NoError(t, copies[0].Merge(&copies[1]))
	approval, err := copies[0].Finish()
	require.NoError(t, err)
	require.Equal(t, change, approval.Change())
	require.True(t, approval.Verify(chainID))

	var fields map[string]any
	file, err := json.Marshal(&copies[0])
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(file, &fields))
	fields["account"] = ledger.DevPesos(1).Address()
	file, err = json.Marshal(fields)
	require.NoError(t, err)
	require.ErrorContains(t, json.Unmarshal(file, new(ledger.KeyOrder)), "the file was changed")

	change.Spender = ledger.SoleKey(master.Address())
	_, err = change.Order(chainID, master.Policy)
	require.ErrorContains(t, err, "nobody could sign for it")
}

func TestSettingsNameAFewOpenersOfEachListedCurrency(t *testing.T) {
	validate := func(version uint32, openers ...ledger.Key) error {
		s := listingGateways(version, 0)
		s.SetOpeners(0, openers)
		return s.Validate()
	}
	var many []ledger.Key
	for i := range byte(ledger.MaxOpeners + 1) {
		many = append(many, ledger.Key{100 - i})
	}
	require.NoError(t, validate(4, many[1:]...))
	require.ErrorContains(t, validate(4, many...), "at most 16")
	require.ErrorContains(t, validate(3, many[0]), "rule version 4")
	for _, nobodys := range []ledger.Key{{}, ledger.NetworkAccount, ledger.DevPesos(1).Address(), ledger.KeysRecordOf(many[0])} {
		require.ErrorContains(t, validate(4, nobodys), "an account that somebody owns")
	}
}
