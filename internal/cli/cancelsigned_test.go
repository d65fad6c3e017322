package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

func TestOnAPrivateNetworkAConfirmedPaymentFailsNoFormerSpendersCancel(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts processes")
	}
	t.Parallel()
	if knownbug.Expect(t, "is still possible") {
		return
	}
	firm := withMoney(t, func(o *devnet.Options) { o.Private = true })
	clerk := newShell(t, firm.network)
	clerk.quillway(0, "keys new phone")
	for _, name := range []string{"till", "cold", "tablet"} {
		firm.quillway(0, "keys new "+name)
	}
	firm.quillway(0, "send till 50USD --from dev:20")
	firm.quillway(0, "send "+clerk.address("phone")+" 50USD --from dev:20")
	firm.quillway(0, "rekey till --new-master cold --spender "+clerk.address("phone"))
	clerk.quillway(0, "keys link shop "+firm.address("till")+" --spender phone")
	clerk.quillway(0, "send dev:21 5USD --from shop")
	firm.quillway(0, "rekey "+firm.address("till")+" --spender tablet --master cold --from dev:20")
	clerk.quillway(0, "cancel --all --from phone")
}

func TestABusyStoreOfAnotherAccountFailsNoSignersCancel(t *testing.T) {
	if knownbug.Expect(t, "is still possible") {
		return
	}
	o := newOffice(t)
	require.NoError(t, o.as("").run("rekey dev:1 --keep-master --spender dev:0"))
	o.offline("keys link maria " + ledger.KeyOf(ledger.DevKey(1)).Address() + " --spender dev:0")
	require.NoError(t, o.as("maria --key dev:0").run("send dev:3 1 --ref paid"))
	folder := keyring.Keyring(os.Getenv("QUILLWAY_HOME")).Account(o.Genesis.ChainID(), ledger.KeyOf(ledger.DevKey(1)))
	held, err := client.OpenFileStore(t.Context(), folder.StorePath())
	require.NoError(t, err)
	defer held.Close()
	require.NoError(t, o.run("cancel --all --timeout 5s"))
}

func TestAPaymentBeforeARefoundingFailsNoCancel(t *testing.T) {
	if knownbug.Expect(t, "reconcile the store first") {
		return
	}
	o := newOffice(t)
	require.NoError(t, o.run("send dev:1 1"))
	o.refoundUnheard()
	require.NoError(t, o.run("cancel --all"))
}
