package gateway

import (
	"encoding/hex"
	"net/url"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// On a private network the records of an account's keys are read as the account is. That one exists tells whose a guessed policy is,
// and a proof of any has hashes that change with its neighbours, which the account is often among.
//
// Anyone gets the generation with no proof, since a wallet must know that before it can sign a pass.

// aimAtKeyRecord finds who may read a key record. Its address is a hash, so the request must say of what.
func (a *admission) aimAtKeyRecord(record ledger.Key, query url.Values) error {
	if !query.Has(api.KeysOfParam) {
		a.audience = keyReaders
		return nil
	}
	of, err := api.ParseKeysOf(query.Get(api.KeysOfParam))
	if err != nil || !of.Has(record) {
		return malformed("%s must say what this key record's address is made of", api.KeysOfParam)
	}
	proof, err := parseFlag(query, "proof")
	if proof || record != ledger.KeysRecordOf(of.Account) {
		a.accounts = []ledger.Key{of.Account}
		return err
	}
	if a.audience = anyone; err != nil || !query.Has(api.ApprovalParam) {
		return err
	}
	a.audience = sponsors
	data, err := hex.DecodeString(query.Get(api.ApprovalParam))
	if err == nil {
		a.approval, err = ledger.ParseApproval(of.Account, data)
	}
	if err != nil {
		return malformed("%s: %v", api.ApprovalParam, err)
	}
	return nil
}

// checkApproval comes before the state is asked about an approval, or anyone could test guesses at a master.
func (req *request) checkApproval(a *admission) error {
	if a.audience != sponsors || a.approval.Verify(req.chainID) {
		return nil
	}
	req.punishForgery()
	return needsPass("the approval has a bad signature, or is for another network")
}

// shownNonce leaves out when the master last changed, unless the reader has been admitted to the account.
func (req *request) shownNonce(key ledger.Key, nonce uint64) uint64 {
	if a := req.admission; a != nil && key.IsKeyRecord() && (a.audience == anyone || a.audience == sponsors) {
		return ledger.Keys{Generation: ledger.KeysIn(nonce).Generation}.Nonce()
	}
	return nonce
}
