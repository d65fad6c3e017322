package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

// as returns the office with another --from, or with none.
func (o *office) as(from string) *office {
	other := *o
	if other.flags = regexp.MustCompile(` --from \S+`).ReplaceAllString(o.flags, ""); from != "" {
		other.flags += " --from " + from
	}
	return &other
}

// offline runs a command that takes no gateway.
func (o *office) offline(line string) {
	o.Helper()
	other := *o
	other.flags = ""
	require.NoError(o, other.run(line))
}

func (o *office) connect() *client.Client {
	c, err := client.New(client.Config{Gateways: []string{o.Gateway(nil).URL}, Genesis: o.Genesis, HTTP: o.HTTP(), Base: ledger.Checkpoints{}})
	require.NoError(o, err)
	return c
}

// lastID is the last that the office's last command has shown.
func (o *office) lastID() string {
	found := regexp.MustCompile(`id +(\w{64})`).FindAllStringSubmatch(o.said.String(), -1)
	require.NotEmpty(o, found, o.said.String())
	return found[len(found)-1][1]
}

// sign has the office's key sign a file with the command "order" or "rekey", and returns its id.
func (o *office) sign(command, file string) string {
	id := o.lastID()
	genesis, err := json.Marshal(o.Genesis)
	require.NoError(o, err)
	require.NoError(o, os.WriteFile("genesis.json", genesis, 0o600))
	o.offline(fmt.Sprintf("%s sign %s --genesis genesis.json --key dev:0 --id %s --out %[2]s.signed", command, file, id))
	return id
}

// hold fills a pocket whose taker is the office's key.
func (o *office) hold(home string) string {
	require.NoError(o, o.as(home).run("pocket hold dev:3 10 --takers dev:0 --for 1h --json"))
	var report struct{ To string }
	require.NoError(o, json.NewDecoder(strings.NewReader(o.said.String())).Decode(&report))
	return report.To
}

// newFreezersOffice has a key that is the freezer, and the only one of the policy "seizer". The account dev:2 is frozen.
func newFreezersOffice(t *testing.T) *office {
	o, own := newOffice(t), ledger.KeyOf(ledger.DevKey(0))
	o.offline("keys policy seizer --needed 1 dev:0 dev:1")
	seizer, _, err := keyring.Keyring(os.Getenv("QUILLWAY_HOME")).Resolve("seizer", 0)
	require.NoError(t, err)
	o.SetCurrencies(func(list ledger.Currencies) ledger.Currencies {
		list[0].Code, list[0].Freezer, list[0].Issuer = "USD", own, seizer
		return list
	})
	o.Seal()
	require.NoError(t, o.run("freeze dev:2"))
	return o
}

// effects lists all but the closes that the accounts of these tests have sent.
func (o *office) effects(pockets ...string) (ids []ledger.Hash) {
	var senders []ledger.Key
	for i := range uint64(4) {
		senders = append(senders, ledger.KeyOf(ledger.DevKey(i)))
	}
	for _, pocket := range pockets {
		key, err := ledger.ParseAddress(pocket)
		require.NoError(o, err)
		senders = append(senders, key)
	}
	for _, sender := range senders {
		for _, t := range o.Sent(sender) {
			if !t.IsClose() {
				ids = append(ids, t.ID(o.Genesis.ChainID()))
			}
		}
	}
	return ids
}

// sponsorApprovals has a stranger send each approval that the office has sent.
func (o *office) sponsorApprovals() {
	records, _ := client.ReadFileStore(keyring.Keyring(os.Getenv("QUILLWAY_HOME")).Account(o.Genesis.ChainID(), ledger.KeyOf(ledger.DevKey(0))).StorePath())
	for _, r := range records {
		if r.Transfer.Kind() == ledger.Rekey {
			_, _ = o.connect().NewWallet(ledger.DevKey(3), nil).Send(o.Context(), client.Payment{Kind: ledger.Rekey, Approval: r.Transfer.Approval()}, client.Options{})
		}
	}
}

// An inFlight is something that the office has signed, and that has not taken effect.
type inFlight struct {
	id      string
	release func() // does all that could make it take effect
	pockets []string
}

func TestCancelSucceedsOnlyIfNothingThatWasSignedCanTakeEffect(t *testing.T) {
	direct := func(line string) func(*office) inFlight {
		return func(o *office) inFlight {
			deliver := o.lose(func(lossy *office) error { return lossy.run(line) })
			return inFlight{id: o.lastID(), release: func() {
				if deliver(); strings.Contains(line, "--ref") {
					_ = o.run(line)
				}
				o.sponsorApprovals()
			}}
		}
	}
	cosigned := func(o *office, pockets ...string) inFlight {
		return inFlight{o.sign("order", "o"), func() { _ = o.as("").run("order submit o.signed") }, pockets}
	}
	drafted := func(from, line string) func(*office) inFlight {
		return func(o *office) inFlight {
			require.NoError(o, o.as(from).run(line+" --order o"))
			return cosigned(o)
		}
	}
	take := func(o *office) inFlight {
		pocket := o.hold("dev:1")
		require.NoError(o, o.as("").run("pocket take "+pocket+" 3 --order o"))
		return cosigned(o, pocket)
	}
	payout := func(o *office) inFlight {
		require.NoError(o, o.pay("ANN,5,inv-1\nBOB,7,\n", "--ref may --order o"))
		return cosigned(o)
	}
	// elsewhere leaves this machine only the record of its signature.
	elsewhere := func(draft func(*office) inFlight) func(*office) inFlight {
		return func(o *office) inFlight {
			signed := draft(o)
			require.NoError(o, os.Remove("o.signed"))
			o.loseRecord()
			o.sign("order", "o")
			return signed
		}
	}
	// byLastRelease leaves only the note of a draft.
	byLastRelease := func(draft func(*office) inFlight) func(*office) inFlight {
		return func(o *office) inFlight {
			signed := draft(o)
			require.NoError(o, os.RemoveAll(filepath.Join(os.Getenv("QUILLWAY_HOME"), "chains", o.Genesis.ChainID().String(), "orders")))
			return signed
		}
	}
	// linked gives dev:1 the office's key, or a policy, as its spender.
	linked := func(spender string, sign func(*office) inFlight) func(*office) inFlight {
		return func(o *office) inFlight {
			require.NoError(o, o.as("").run("rekey dev:1 --keep-master --spender "+spender))
			o.offline("keys link maria " + ledger.KeyOf(ledger.DevKey(1)).Address() + " --spender " + spender)
			return sign(o)
		}
	}
	fromLink := func(line string) func(*office) inFlight {
		return func(o *office) inFlight {
			maria := o.as("maria --key dev:0")
			require.NoError(o, maria.run("send dev:3 1 --ref paid"))
			return direct(line)(maria)
		}
	}
	cancelLink := func(o *office, _ inFlight) { require.NoError(o, o.as("maria").run("cancel --all --key dev:0")) }
	// replacing ends an order with another that has its nonce.
	replacing := func(line func(inFlight) string) func(*office, inFlight) {
		return func(o *office, signed inFlight) {
			require.NoError(o, o.as("").run(line(signed)+" --order end"))
			o.sign("order", "end")
			require.NoError(o, o.as("").run("order submit end.signed"))
		}
	}
	goHome := replacing(func(signed inFlight) string { return "pocket cancel " + signed.pockets[0] })
	seizeLess := replacing(func(inFlight) string { return "seize dev:2 dev:3 1" })
	keepKeys := func(account string) func(*office, inFlight) {
		return func(o *office, _ inFlight) {
			require.NoError(o, o.as("").run(fmt.Sprintf("rekey %s --spender %[1]s --keep-master --again", account)))
		}
	}
	for name, kind := range map[string]struct {
		sign func(*office) inFlight
		ways string
		end  func(*office, inFlight) // what the user must do, if no close can
	}{
		"a payment":             {direct("send dev:1 5 --ref may"), "all id ref", nil},
		"a payment with no ref": {direct("send dev:1 5"), "all id", nil},
		"a payment to itself":   {direct("send dev:0 5 --ref may"), "all id ref", nil},
		"a hold":                {direct("pocket hold dev:3 10 --takers dev:1 --for 1h --ref may"), "all id ref", nil},
		"a freeze":              {direct("freeze dev:1"), "all id", nil},
		"an unfreeze":           {direct("unfreeze dev:2"), "all id", nil},
		"an admission":          {direct("admit " + ledger.Key{1, 9}.Address()), "all id", nil},
		"a rekey":               {direct("rekey dev:0 --spender dev:7 --new-master dev:7"), "all id", keepKeys("dev:0")},
		"a sponsored rekey":     {direct("rekey dev:1 --spender dev:7 --new-master dev:7"), "all id", keepKeys("dev:1")},
		"an approval": {func(o *office) inFlight {
			require.NoError(o, o.as("").run("rekey dev:0 --spender dev:7 --new-master dev:7 --order o"))
			return inFlight{id: o.sign("rekey", "o"), release: func() { _ = o.as("dev:3").run("rekey submit o.signed") }}
		}, "all id", keepKeys("dev:0")},
		"a policy's approval": {func(o *office) inFlight {
			require.NoError(o, o.as("").run("rekey dev:1 --spender dev:1 --new-master seizer"))
			require.NoError(o, o.as("").run("rekey dev:1 --spender dev:7 --master seizer --order o"))
			return inFlight{id: o.sign("rekey", "o"), release: func() { _ = o.as("dev:3").run("rekey submit o.signed") }}
		}, "all seizer", func(o *office, _ inFlight) {
			require.NoError(o, o.run("rekey dev:1 --spender dev:1 --master seizer --key dev:0 --again"))
		}},
		"a link's payment":              {linked("dev:0", fromLink("send dev:3 5 --ref may")), "all", cancelLink},
		"a link's payment with no ref":  {linked("dev:0", fromLink("send dev:3 5")), "all", cancelLink},
		"a policy's payment for a link": {linked("seizer", fromLink("send dev:3 5 --ref may")), "all seizer", cancelLink},
		"a policy's order for a link":   {linked("seizer", drafted("maria", "send dev:3 5")), "all seizer", cancelLink},
		"an order":                      {drafted("dev:0", "send dev:1 5"), "all id", nil},
		"an order for a later nonce":    {drafted("dev:0", "send dev:1 5 --nonce 3"), "all id", nil},
		"an order to freeze":            {drafted("dev:0", "freeze dev:1"), "all id", nil},
		"an order to hold":              {drafted("dev:0", "pocket hold dev:3 10 --takers dev:1 --for 1h"), "all id", nil},
		"another machine's order":       {elsewhere(drafted("dev:0", "send dev:1 5")), "all id", nil},
		"the last release's order":      {byLastRelease(drafted("dev:0", "send dev:1 5")), "all id", nil},
		"a payout":                      {payout, "all id ref", nil},
		"another machine's payout":      {elsewhere(payout), "all id ref", nil},
		"a take":                        {take, "all id", goHome},
		"another machine's take":        {elsewhere(take), "all id", goHome},
		"the last release's take":       {byLastRelease(take), "all id", goHome},
		"a seizure":                     {drafted("", "seize dev:2 dev:3 5"), "all id seizer", seizeLess},
		"the last release's seizure":    {byLastRelease(drafted("", "seize dev:2 dev:3 5")), "id seizer", seizeLess},
		"an order that is passed over": {func(o *office) inFlight {
			signed := drafted("dev:0", "send dev:1 5 --nonce 2")(o)
			require.NoError(o, o.run("send dev:1 5 --nonce 3 --order later"))
			return signed
		}, "all id", nil},
	} {
		for way := range strings.FieldsSeq(kind.ways) {
			t.Run(name+", "+way, func(t *testing.T) {
				o := newFreezersOffice(t)
				signed := kind.sign(o)
				flags, id, line := &cancelFlags{payerFlags: payerFlags{from: "dev:0"}}, "", "cancel --all"
				switch flags.all = way == "all" || way == "seizer"; way {
				case "seizer":
					flags.from, line = "seizer", line+" --key dev:0"
				case "id":
					id, line = signed.id, "cancel "+signed.id
				case "ref":
					flags.ref, line = "may", "cancel --ref may"
				}
				c := o.connect()
				require.ErrorContains(t, flags.proveEnded(t.Context(), c, currenciesOf(t.Context(), c), nil, id), "NOT cancelled", "if nothing is closed")

				err := o.as(flags.from).run(line)
				if kind.end != nil {
					o.exits(exitUndecided, err)
					require.ErrorContains(t, err, "NOT cancelled")
					kind.end(o, signed)
					if err = o.as(flags.from).run(line); way == "id" && err != nil {
						require.Regexp(t, "can no longer take effect|signed no such transfer", err, "it cannot tell which of the two was confirmed")
						err = nil
					}
				}
				require.NoError(t, err)
				before := o.effects(signed.pockets...)
				signed.release()
				require.Equal(t, before, o.effects(signed.pockets...))
			})
		}
	}
}

func TestCancelAsksNothingAboutWhatHasEndedOrIsAnothers(t *testing.T) {
	o := newFreezersOffice(t)
	require.NoError(t, o.as("").run("pocket take "+o.hold("dev:1")+" 3 --order take"))
	o.sign("order", "take")
	require.NoError(t, o.as("").run("order submit take.signed"))
	require.NoError(t, o.run("rekey dev:1 --spender dev:7 --new-master dev:7"))
	require.Error(t, o.run("rekey dev:3 --spender dev:7 --new-master dev:7 --memo "+strings.Repeat("long", 20)), "so its approval has not left")
	require.NoError(t, o.run("send dev:1 5 --order old --valid-for 1"))
	require.Error(t, o.run("send dev:1 6 --order old"), "the file exists")
	require.NoError(t, o.as("dev:3").run("send dev:1 5 --order theirs"))
	o.Seal()
	o.Seal()
	_, nonce := o.Account(ledger.KeyOf(ledger.DevKey(0)))
	require.NoError(t, o.run("cancel --all"))
	require.Contains(t, o.said.String(), "0 of 0")
	_, after := o.Account(ledger.KeyOf(ledger.DevKey(0)))
	require.Equal(t, nonce, after, "it has paid no fee")
}

func TestCancelAllRefusesAKeyWithNoAccountAndNoRecord(t *testing.T) {
	o := newOffice(t)
	o.offline("keys new typo")
	require.ErrorIs(t, o.as("typo").run("cancel --all"), errNothingOfItsOwn)
	require.NoError(t, o.run("cancel --all"))
}

func TestCancelCallsNoRekeyRejectedWhoseChangeWasMade(t *testing.T) {
	for name, then := range map[string]struct {
		lines []string
		want  string
	}{
		"by its payer":     {[]string{"rekey submit o.signed --from dev:3"}, "it is too late"},
		"by a stranger":    {[]string{"rekey submit o.signed --from dev:2"}, "it is too late"},
		"and then changed": {[]string{"rekey submit o.signed --from dev:2", "rekey dev:0 --spender dev:8 --master dev:7 --keep-master"}, "it may be too late"},
	} {
		for _, way := range []string{"id", "--all"} {
			t.Run(name+", "+way, func(t *testing.T) {
				o := newOffice(t).as("")
				require.NoError(t, o.run("rekey dev:0 --spender dev:7 --new-master dev:7 --order o"))
				o.sign("rekey", "o")
				payer := o.as("dev:3")
				payer.lose(func(lossy *office) error { return lossy.run("rekey submit o.signed") })
				line := "cancel " + strings.Replace(way, "id", o.lastID(), 1)
				for _, line := range then.lines {
					require.NoError(t, o.run(line))
				}
				require.ErrorContains(t, payer.run(line), then.want)
				require.NotRegexp(t, "rejected|1 of", o.said.String())
			})
		}
	}
}

func TestAnOrderThatHasEndedFailsNoCosignersCancel(t *testing.T) {
	var rows strings.Builder
	for i := range ledger.MaxBulkRows + 3 {
		fmt.Fprintf(&rows, "ANN,1,inv-%d\n", i)
	}
	for name, end := range map[string]func(*office){
		"paid": func(o *office) {
			require.NoError(o, o.as("").run("order submit o.signed"))
			submitted, err := readKept(o.Genesis.ChainID())
			require.NoError(o, err)
			require.True(o, submitted[0].HasEnded)
		},
		"withdrawn": func(o *office) { require.NoError(o, o.as("board").run("cancel --all --key dev:1")) },
	} {
		t.Run(name, func(t *testing.T) {
			o, clerks := newOffice(t), os.Getenv("QUILLWAY_HOME")
			o.offline("keys policy board --needed 1 dev:0 dev:1")
			require.NoError(t, o.run("send board 1000000"))
			require.NoError(t, o.as("board").pay(rows.String(), "--ref may --order o"))
			o.loseRecord()
			o.sign("order", "o")
			require.ErrorContains(t, o.run("cancel --all"), "NOT cancelled")
			officers := os.Getenv("QUILLWAY_HOME")
			t.Setenv("QUILLWAY_HOME", clerks)
			end(o)
			t.Setenv("QUILLWAY_HOME", officers)
			require.NoError(t, o.run("cancel --all"))
		})
	}
}

func TestOnAPrivateNetworkAConfirmedOrderFailsNoCosignersCancel(t *testing.T) {
	t.Parallel()
	firm := withMoney(t, func(o *devnet.Options) { o.Private = true })
	officer := newShell(t, firm.network)
	officer.quillway(0, "keys new alice")
	firm.quillway(0, "keys new bert")
	firm.quillway(0, "keys policy board --needed 1 bert "+officer.address("alice"))
	firm.quillway(0, "send board 50USD --from dev:20")
	firm.quillway(0, "send dev:21 5USD --from board --order o")
	officer.answersYes("order sign " + firm.dir + "/o --key alice --out " + firm.dir + "/signed")
	require.Contains(t, officer.quillway(exitUndecided, "cancel --all --from alice"), "NOT cancelled")
	firm.quillway(0, "order submit signed")
	officer.quillway(0, "cancel --all --from alice")
}

func TestAnExpiredTakeOfTheLastReleaseFailsNoCancel(t *testing.T) {
	if knownbug.Expect(t, "can take from the pocket") {
		return
	}
	o := newOffice(t)
	require.NoError(t, o.as("").run("pocket take "+o.hold("dev:1")+" 3 --order o --valid-for 1"))
	require.NoError(t, os.RemoveAll(filepath.Join(os.Getenv("QUILLWAY_HOME"), "chains", o.Genesis.ChainID().String(), "orders")))
	o.Seal()
	o.Seal()
	require.NoError(t, o.run("cancel --all"))
}

func TestCancelByIDClosesEveryRowOfAnOrderThatHasBegun(t *testing.T) {
	var rows strings.Builder
	for i := range ledger.MaxBulkRows + 3 {
		fmt.Fprintf(&rows, "ANN,1,inv-%d\n", i)
	}
	o := newOffice(t)
	submit := o.approve(func() error { return o.pay(rows.String(), "--ref may --order draft.order") })
	id, clerks := o.lastID(), os.Getenv("QUILLWAY_HOME")
	o.loseRecord()
	o.lose(submit)()
	paid, _ := o.Account(ledger.Key{1})
	submitters := os.Getenv("QUILLWAY_HOME")
	for _, way := range []string{id, "--ref june"} {
		require.ErrorContains(t, o.run("cancel "+way), "has begun", "this machine knows neither the rows' refs nor their name")
	}

	t.Setenv("QUILLWAY_HOME", clerks)
	deliver := o.strand(rows.String(), "--ref may")
	require.ErrorContains(t, o.run("cancel "+id), "too late")
	deliver()
	o.exits(exitRejected, submit(o))
	o.annHas(paid)
	t.Setenv("QUILLWAY_HOME", submitters)
	require.NoError(t, o.run("cancel --all"))
}

func TestNothingIsSignedOrCalledCancelledWithoutItsRecord(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.run("send dev:1 5 --order o"))
	id := o.sign("order", "o")
	kept := filepath.Join(os.Getenv("QUILLWAY_HOME"), "chains", o.Genesis.ChainID().String(), "orders", id)
	require.NoError(t, os.WriteFile(filepath.Join(kept, "order"), []byte("{"), 0o600))
	require.ErrorContains(t, o.run("cancel --all"), kept+" is damaged")

	t.Setenv("QUILLWAY_HOME", filepath.Join(o.dir, "o")) // a file
	o.flags = ""
	require.ErrorContains(t, o.run("order sign o --genesis genesis.json --key dev:0 --out unkept --id "+id), "nothing was signed")
	require.NoFileExists(t, "unkept")
}
