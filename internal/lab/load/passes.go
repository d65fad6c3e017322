package load

import (
	"strings"
	"sync"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/ledger"
)

var passField = strings.ToLower(api.PassHeader)

// passes are what the load shows to a private network. Each balance is read with its own account's pass, so that gateways check
// as many signatures as real wallets would make them. Whatever only watches the run uses the follower's.
type passes struct {
	follower string
	own      sync.Map // by the account's index
}

func newPasses(genesis *ledger.Genesis) *passes {
	if !genesis.Settings.Private() {
		return nil
	}
	return &passes{follower: web.DevPass(genesis.ChainID(), ledger.DevKey(ledger.DevFollower))}
}

// passOf is empty on an open network.
func (r *run) passOf(account uint64) string {
	if r.passes == nil {
		return ""
	}
	pass, known := r.passes.own.Load(account)
	if !known {
		pass, _ = r.passes.own.LoadOrStore(account, web.DevPass(r.chainID, r.signer.private(account)))
	}
	return pass.(string)
}
