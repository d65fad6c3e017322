package closing

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tallyport/quillway/ledger"
)

// What a row's third cell may say. An ordinary account has none.
const (
	frozen       = "frozen"
	unadmitted   = "unadmitted"
	frozenPocket = "frozen pocket of " // and the address of its home
)

func stateOf(account ledger.Account) string {
	switch {
	case account.Unadmitted:
		return unadmitted
	case account.Frozen:
		return frozen
	}
	return ""
}

// ParseState returns an account with the flags and the nonce that a row's third cell gives it.
func ParseState(key ledger.Key, cell string) (ledger.Account, error) {
	switch state, account := cutPast(strings.ToLower(cell), key.IsKeyRecord()); {
	case state == "", state == frozen, state == unadmitted:
		account.Frozen, account.Unadmitted = state != "", state == unadmitted
		return account, nil
	case strings.HasPrefix(state, frozenPocket):
		return ledger.Account{}, errors.New("this pocket was frozen, and a network cannot open with a pocket; " +
			"decide who is to hold its money, add the amount to that account's row, and delete this one")
	}
	return ledger.Account{}, fmt.Errorf("a row is address,amount and perhaps %s or %s, but this one goes on with %.40q; write amounts in digits alone", frozen, unadmitted, cell)
}
