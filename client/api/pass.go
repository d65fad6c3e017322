package api

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/tallyport/quillway/ledger"
)

// How a request shows passes to a private network's gateway. Either place takes up to MaxPasses, with commas between them.
const (
	PassHeader = "Quillway-Pass"
	// PassParam is for a browser's EventSource, which can send no header. Proxies log URLs, so the clients never use it.
	PassParam = "pass"
	MaxPasses = 32
)

// PocketParam has the terms of a pocket that is read, since its address does not say who its parties are.
const PocketParam = "pocket"

// AccountParam narrows a read by id to one account's transfers, so that a gateway can say not_found.
const AccountParam = "account"

// KeysOfParam has the KeysOf a key record that is read, since its address does not say whose it is.
const KeysOfParam = "keys_of"

// ApprovalParam has an approval, in hex. The generation is then given only if the account's master has approved that as its next change.
const ApprovalParam = "approval"

// KeysOf is what the address of a key record is made of. That of the record which has the generation takes only the Account.
type KeysOf struct {
	Account    ledger.Key
	Generation uint32
	Policy     ledger.Policy
}

func (k KeysOf) String() string {
	if k.Generation == 0 {
		return k.Account.String()
	}
	return fmt.Sprintf("%s.%d.%s", k.Account, k.Generation, k.Policy)
}

// ParseKeysOf reverses String.
func ParseKeysOf(text string) (k KeysOf, err error) {
	account, role, hasRole := strings.Cut(text, ".")
	if k.Account, err = ledger.ParseAddress(account); err != nil || !hasRole {
		return k, err
	}
	number, policy, _ := strings.Cut(role, ".")
	generation, err := strconv.ParseUint(number, 10, 32)
	if err != nil {
		return k, err
	}
	k.Generation = uint32(generation)
	err = k.Policy.UnmarshalText([]byte(policy))
	return k, err
}

// Has reports whether a record's address is made of this.
func (k KeysOf) Has(record ledger.Key) bool {
	if k.Generation == 0 {
		return record == ledger.KeysRecordOf(k.Account)
	}
	return record == ledger.SpenderRecordOf(k.Account, k.Generation, k.Policy) || record == ledger.MasterRecordOf(k.Account, k.Generation, k.Policy)
}

// Payable answers GET /v1/accounts/{address}/payable. It is only the gateway's word.
type Payable struct {
	Open       bool   `json:"open" doc:"It has been paid before, so a payment need not cover the reserve."`
	Frozen     bool   `json:"frozen" doc:"Its owner could not spend a payment."`
	Unadmitted bool   `json:"unadmitted,omitempty" doc:"It is frozen only because it was born so."`
	Height     uint64 `json:"height" doc:"The block after which this was so."`
}
