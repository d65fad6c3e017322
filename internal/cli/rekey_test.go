package cli

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

func withMoney(t *testing.T, edit func(*devnet.Options)) *shell {
	options := devnet.Options{Money: true, Accounts: 300, Signers: 1, BlockInterval: 200 * time.Millisecond}
	edit(&options)
	return newShell(t, devnettest.Start(t, options))
}

func (s *shell) follows(page string) {
	script := s.examples("sh", page)
	s.printsAsItSays(script, s.command(s.Context(), "sh", "-ec", script))
}

func (s *shell) connect() *client.Client {
	c, err := client.New(client.Config{Gateways: s.network.Manifest().Gateways, Genesis: s.network.Genesis})
	require.NoError(s, err)
	return c
}

func TestTheGuideToChangingKeysWorks(t *testing.T) {
	t.Parallel()
	s := withMoney(t, func(*devnet.Options) {})
	s.follows("keys.md")

	require.Contains(s, s.quillway(1, "send dev:21 1.00 --from drawer"), "not the account's present keys")
	require.Contains(s, s.quillway(1, "send dev:21 1.00 --from board --key dev:11 --key dev:13"), "quillway keys link")
	require.Contains(s, s.quillway(1, "rekey treasury --spender board --master board --key dev:11 --key dev:13"), "only the master")
	require.Contains(s, s.quillway(1, "rekey dev:30 --spender phone"), "--new-master")
	require.Contains(s, s.quillway(1, "rekey dev:30 --keep-master --spender "+s.address("board")), "nobody could sign for it")
	require.Contains(s, s.quillway(1, "rekey "+s.address("dev:30")+" --keep-master --spender phone"), "add --order")
	require.Contains(s, s.quillway(1, "keys link maria "+s.address("dev:30")+" --spender phone"), "already means")
	require.Contains(s, s.quillway(1, "keys link phone "+s.address("dev:30")+" --spender phone"), "exists already")
	require.Contains(s, s.quillway(1, "send maria@MXN 1.00 --from dev:20"), "has no account in currency 1")

	policy := s.quillway(0, "keys policy savings --needed 1 maria dev:30")
	require.Contains(s, policy, s.address("new-phone"))
	require.NotContains(s, policy, s.address("maria"), "the key that has been replaced")
	require.Contains(s, s.quillway(1, "keys policy joint --needed 1 treasury dev:30"), "has several keys")
	require.Contains(s, s.quillway(1, "pocket hold dev:30 1USD --for 1h --from maria --takers phone"), "among the pocket's takers")
	require.Contains(s, s.quillway(1, "pocket hold dev:30 1USD --for 1h --from treasury --key dev:12 --key dev:14 --takers board"), "among the pocket's takers")

	s.quillway(0, "send dev:21 5USD --from treasury --order topup.json")
	s.quillway(0, "rekey treasury --spender new-board --again --key dev:12 --key dev:14")
	s.expect(0, s.command(s.Context(), "sh", "-ec", "echo yes | quillway order sign topup.json --key dev:11 --key dev:12 --out late.json"))
	require.Contains(s, s.quillway(exitRejected, "order submit late.json"), "can never be confirmed")
	require.Contains(s, s.quillway(0, "audit --dir devnet"), "rekey")
}

// steal pays from an account with a key, over and over, until the context ends. It returns all that it signed.
func steal(ctx context.Context, c *client.Client, account ledger.Key, key ed25519.PrivateKey, paying chan<- struct{}) (signed []ledger.Transfer) {
	var sending sync.WaitGroup
	defer sending.Wait()
	isPaying := sync.OnceFunc(func() { close(paying) })
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		proven, err := c.Account(ctx, account)
		if err != nil {
			continue
		} else if proven.Nonce > 20 {
			isPaying()
		}
		payment := ledger.Payment{To: ledger.KeyOf(ledger.DevKey(66)), Amount: 1, Fee: 1, Ref: ledger.NewUnnamedRef(), Since: proven.Height, Nonce: proven.Nonce, Generation: 1}
		theft, _ := payment.SignAs(c.Genesis().ChainID(), account, ledger.SoleKey(ledger.KeyOf(key)), key) // it is well formed
		signed = append(signed, theft)
		sending.Go(func() { _, _ = c.Submit(ctx, []ledger.Transfer{theft}, client.Options{}) })
	}
	return signed
}

func TestAThiefsPaymentsEndWithTheChangeOfKeys(t *testing.T) {
	t.Parallel()
	s := withMoney(t, func(o *devnet.Options) { o.Signers, o.Gateways = 4, 2 })
	const cold, phone, newPhone = "dev:1001", "dev:1002", "dev:1003"
	maria, c := ledger.KeyOf(ledger.DevKey(1001)), s.connect()
	s.quillway(0, "send "+cold+" 900USD --from dev:20")
	s.quillway(0, "rekey "+cold+" --spender "+phone+" --keep-master --from dev:22")
	s.quillway(0, "keys link maria "+maria.Address()+" --spender "+phone)
	s.quillway(0, "send dev:21 10USD --from maria --key "+phone+" --ref rent")
	s.quillway(0, "rekey maria --spender "+newPhone+" --master "+cold+" --order change.json")
	s.expect(0, s.command(s.Context(), "sh", "-ec", "echo yes | quillway rekey sign change.json --key "+cold+" --out approved.json"))

	stealing, stop := context.WithCancel(t.Context())
	defer stop()
	paying, thefts := make(chan struct{}), make(chan []ledger.Transfer)
	go func() { thefts <- steal(stealing, s.connect(), maria, ledger.DevKey(1002), paying) }()
	<-paying
	var changed struct{ Height uint64 }
	s.json(0, "rekey submit approved.json --from dev:22", &changed)
	s.quillway(0, "send maria 500USD --from dev:20 --memo wages")
	stop()
	outcomes, err := c.Submit(t.Context(), <-thefts, client.Options{})
	require.NoError(t, err)
	var paid, ended uint64
	for _, o := range outcomes {
		if o.Paid() {
			paid++
			require.LessOrEqual(t, o.Height, changed.Height)
		} else {
			ended++
			require.Equal(t, []any{client.Rejected, api.CodeKeysChanged}, []any{o.Status, o.Reason})
		}
	}
	require.Positive(t, min(paid, ended))

	s.quillway(0, "keys link maria --spender "+newPhone)
	s.quillway(0, "send dev:21 10USD --from maria --key "+newPhone+" --ref rent")
	s.quillway(0, "send dev:21 1000USD --from maria --key "+newPhone)
	require.Equal(t, 390_00-2-2*paid, s.account("maria").Balance, "the rent was paid once")
	statement, err := c.Statement(t.Context(), maria, client.Period{})
	require.NoError(t, err)
	require.True(t, statement.Complete)
	require.Len(t, statement.Movements, 6+int(paid))
	require.Equal(t, client.Rekey, statement.Movements[1].Kind)

	s.quillway(0, "freeze maria --from "+ledger.DevFreezer(ledger.DevUSD).Policy.String()+" --key dev:104")
	fees := s.account("dev:22").Nonce
	require.Contains(t, s.quillway(0, "rekey submit approved.json --from dev:22"), "the account's keys already")
	require.Equal(t, fees, s.account("dev:22").Nonce, "a repeated change sends nothing")
	s.quillway(0, "rekey maria --spender "+phone+" --master "+cold+" --from dev:22")
	require.True(t, s.account("maria").Frozen)
	s.quillway(0, "audit --dir devnet")
}

func TestAChangeOfKeysEndsTheOldKeysPasses(t *testing.T) {
	t.Parallel()
	s := withMoney(t, func(o *devnet.Options) { o.Private = true })
	for _, name := range []string{"cold", "phone", "new-phone"} {
		s.quillway(0, "keys new "+name)
	}
	maria, accountant := s.address("cold"), newShell(t, s.network)
	reads := func(status int, pass string) {
		accountant.quillway(status, fmt.Sprintf("balance %s --pass %s/%s", maria, s.dir, pass))
	}
	s.quillway(0, "send cold 50USD --from dev:20")
	s.quillway(0, "pass cold --out first.pass")
	reads(0, "first.pass")
	s.quillway(0, "rekey cold --spender phone --keep-master --from dev:22")
	reads(1, "first.pass")

	s.quillway(0, "keys link maria "+maria+" --spender phone")
	s.quillway(0, "send dev:21 5USD --from maria --ref rent")
	s.quillway(0, "pass maria --out phone.pass")
	reads(0, "phone.pass")
	s.quillway(0, "rekey maria --spender new-phone") // the account pays, so its master reads it
	reads(1, "phone.pass")
	s.quillway(0, "rekey maria --spender phone")
	reads(1, "phone.pass")
	require.Contains(t, s.quillway(0, "statement maria"), "rekey")
}

func TestANewCustomersRemittanceCostsCents(t *testing.T) {
	t.Parallel()
	s := withMoney(t, func(o *devnet.Options) { o.Openers, o.BlockInterval = true, 500*time.Millisecond })
	s.follows("openers.md")
	s.quillway(0, "keys new stranger")
	require.Contains(t, s.quillway(1, "send stranger 5USD --from dev:20"), "only an opener")
	require.Contains(t, s.quillway(1, "admit stranger --from dev:20"), "no opener")
	require.Contains(t, s.quillway(1, "freeze maria --from dev:9"), "is not the freezer")
	require.Contains(t, s.quillway(1, "rekey maria --spender stranger --keep-master"), "only an opener")
	s.quillway(0, "rekey maria --spender stranger --keep-master --from dev:9")
	require.Equal(t, 2, strings.Count(s.quillway(0, "settings show"), s.address("dev:9"))+strings.Count(s.quillway(0, "settings show"), s.address("dev:9@MXN")))

	c := s.connect()
	records := func() uint64 {
		account, err := c.Account(t.Context(), ledger.KeyOf(ledger.DevKey(20)))
		require.NoError(t, err)
		return account.Proof.Account.Accounts
	}
	before, gifts := records(), make([]ledger.Transfer, 2000)
	for i := range gifts {
		gifts[i] = ledger.Payment{To: ledger.IdleAccount(uint64(1e6 + i)), Amount: 500, Fee: 1, Nonce: uint64(i)}.Sign(c.Genesis().ChainID(), ledger.DevKey(23))
	}
	brief, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	outcomes, err := c.Submit(brief, gifts, client.Options{})
	require.NoError(t, err)
	require.False(t, outcomes[0].Paid())
	s.quillway(0, "faucet maria")
	require.Equal(t, before, records())

	require.Contains(t, s.quillway(0, "settings propose --currency USD,openers=none,reserve=1.00"), "Anyone can then open accounts")
	require.Contains(t, s.quillway(0, "settings propose --currency MXN,openers=dev:7+dev:8 --out other.json"), "+ opener of MXN "+s.address("dev:7@MXN"))
	require.Contains(t, s.quillway(1, "settings propose --out third.json --currency MXN,openers="+s.address("dev:7")), "in its own currency")
	s.quillway(0, "audit --dir devnet")
}
