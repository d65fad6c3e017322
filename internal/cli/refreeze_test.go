package cli

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

func TestARepeatedFreezeOrUnfreezeEndsAtAnEarlierOneOnlyIfNothingLiesBetween(t *testing.T) {
	const freeze, unfreeze = ledger.Freeze, ledger.Unfreeze
	type history = []ledger.TransferKind
	for name, test := range map[string]struct {
		earlier history // of which only the first is final
		kind    ledger.TransferKind
		lie     func(listed []api.Transfer) []api.Transfer
		ends    bool
	}{
		"a freeze":                        {earlier: history{freeze}, kind: freeze, ends: true},
		"a third freeze":                  {earlier: history{freeze, freeze}, kind: freeze, ends: true},
		"an unfreeze":                     {earlier: history{unfreeze}, kind: unfreeze, ends: true},
		"a freeze after an unfreeze":      {earlier: history{unfreeze}, kind: freeze},
		"an unfreeze between":             {earlier: history{freeze, unfreeze}, kind: freeze},
		"a freeze between":                {earlier: history{unfreeze, freeze, unfreeze}, kind: unfreeze},
		"a hidden unfreeze":               {history{freeze, unfreeze}, freeze, func(l []api.Transfer) []api.Transfer { return slices.Delete(l, 1, 2) }, false},
		"a freeze listed in its place":    {history{freeze, unfreeze}, freeze, func(l []api.Transfer) []api.Transfer { l[1] = l[0]; return l }, false},
		"an unfreeze called the opposite": {history{freeze, unfreeze}, freeze, func(l []api.Transfer) []api.Transfer { l[1].Kind = l[0].Kind; return l }, false},
	} {
		for _, version := range []uint32{ledger.FirstRuleVersion, ledger.NewestRuleVersion} {
			asFreezerUnder(t, version, func(f *paperFreezer) {
				listsOf := func(kind ledger.TransferKind) []freezeList {
					lists := f.lists(nil)
					lists[0].payments[0].Kind = kind
					return lists
				}
				var ids []ledger.Hash
				for _, kind := range test.earlier {
					lists := listsOf(kind)
					confirmFreezes(f.minute(), lists, client.Confirmed)
					require.NoError(f, lists[0].refusal)
					ids = append(ids, lists[0].outcomes[0].ID)
				}
				buries := clienttest.Editing(ids[0].String()+"/receipt", f.bury)
				lies := clienttest.Editing(ledger.KeyOf(ledger.DevKey(0)).String()+"/transfers", func(page *api.History) {
					if test.lie != nil {
						page.Transfers = test.lie(page.Transfers)
					}
				})
				gateway := f.Gateway(func(w http.ResponseWriter, r *http.Request, honest http.Handler) bool {
					return buries(w, r, honest) || lies(w, r, honest)
				})
				c, err := client.New(client.Config{Gateways: []string{gateway.URL}, Genesis: f.Genesis, HTTP: f.HTTP(), Base: anyBaseBlock{}})
				require.NoError(f, err)
				flags := sendFlags{wait: client.Final}
				if err = flags.sendFreezes(f.minute(), quietCommand(), c, test.kind, listsOf(test.kind), 1); test.ends {
					require.NoError(f, err, "%s under version %d", name, version)
				} else {
					require.ErrorContains(f, err, "not final yet", "%s under version %d", name, version)
				}
			})
		}
	}
}
