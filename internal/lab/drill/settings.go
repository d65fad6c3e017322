package drill

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// The prices that settings-change raises to, and then takes away again.
const raisedFee, raisedReserve = 5, 1000

func init() {
	register(&Drill{
		Name: "settings-change", About: "Acting producers are voted out, one against its will; prices rise and fall with transfers pending",
		Script: settingsChange, Tune: func(c *Config) { c.Load.Fee = raisedFee },
	})
}

func settingsChange(r *Run) {
	r.Prove(r.Network.Producers > 1 && r.Network.Producers <= ledger.MaxStanding, "every producer must stand, and one must remain; give --producers 2 to 4")
	gateways := r.named("gateway")
	unlisted := gateways[len(gateways)-1]
	halt := r.Steady()

	var ousted string
	r.Scene("the acting producer leaves out the change that removes it", HandOff, func() {
		ousted = r.oustAgainstItsWill("--remove-gateway", unlisted)
	})
	r.Scene("its successor carries the change that removes it in turn", HandOff, func() {
		acting, smaller := r.acting(), r.settings().MaxBlockBytes/2
		r.submit(r.approved("--remove-standing", acting, "--add-standing", r.node(ousted).DescriptorFile(), "--max-block-bytes", fmt.Sprint(smaller)))
		now := r.settings()
		r.Require(!now.Standing.Has(r.keyOf(acting)) && now.Standing.Has(r.keyOf(ousted)) && now.MaxBlockBytes == smaller,
			"the settings are not those that were approved: %+v", now)
	})
	r.Heal(halt)
	r.Scene("the gateway is listed again, once its notice is final", HandOff, func() {
		r.submit(r.approved("--add-gateway", unlisted+"="+r.node(unlisted).DescriptorFile()))
		r.Require(r.settings().Gateways.Has(r.keyOf(unlisted)), "%s is not listed", unlisted)
	})
	r.changePrices()
}

func (r *Run) acting() string { return r.Net.NameOf(mustParse(r, r.Status().Producer)) }

func mustParse(r *Run, text string) ledger.Key {
	key, err := ledger.ParseAddress(text)
	r.Must(err)
	return key
}

// settings proves the settings as a new wallet would, and compares them with the unproven fields that the
// gateways give.
func (r *Run) settings() *ledger.Settings {
	ctx, cancel := context.WithTimeout(r.ctx, waitTimeout)
	defer cancel()
	r.Await("every node to be at the tip", r.atTip(r.Status().Height))
	proved, err := r.newClient().Settings(ctx)
	r.Must(err)
	var said api.Settings
	r.Get("/v1/settings", &said)
	r.Require(said.Hash == proved.Hash().String() && said.MinFee == proved.MinFee && said.Reserve == proved.Reserve,
		"a gateway describes other settings than its switches prove")
	return proved
}

// oustAgainstItsWill returns the name of the producer. No base block comes, so only the signers can
// take its turn away, and it makes good blocks all the while.
func (r *Run) oustAgainstItsWill(flags ...string) string {
	lie := r.Inject("omit_switch")
	liar := lie.Victims[0]
	files := r.approved(append(flags, "--remove-standing", liar)...)
	before := r.Status()
	r.Prove(before.Producer == r.key(liar), "%s lost its turn before there was a change to leave out", liar)
	height := r.submit(files)
	r.Heal(lie)
	r.Figure("blocks_without_the_change", float64(height-before.Height-1), "", 0)
	r.Require(r.Block(height).Producer != r.key(liar), "%s made the switch block that it was to leave out", liar)
	r.AwaitBlocks(2)
	r.Require(r.Status().Producer != r.key(liar), "%s has its job back, with no election", liar)
	r.Require(!r.settings().Standing.Has(r.keyOf(liar)), "%s still stands", liar)
	return liar
}

// changePrices has two transfers pending through a rise. One is replaced, and the other waits for the fall.
func (r *Run) changePrices() {
	const replacing, waiting, receiver = 4, 5, 6
	old := r.settings()
	r.Prove(old.MinFee < raisedFee && old.Reserve < raisedReserve, "the prices are high already; leave out --min-fee and --reserve")
	tag := ledger.NewTag() // by which a client knows a payment at another fee for the same one
	pay := func(from, nonce, fee uint64) ledger.Transfer {
		payment := ledger.Payment{To: ledger.KeyOf(ledger.DevKey(receiver)), Amount: 1, Fee: fee, Nonce: nonce, Tag: tag}
		return payment.Sign(r.Net.Genesis.ChainID(), ledger.DevKey(from))
	}
	// Each waits for nonce 0, which is sent only after the rise.
	replaced, patient := pay(replacing, 1, old.MinFee), pay(waiting, 1, old.MinFee)
	dust := ledger.Payment{To: ledger.IdleAccount(1 << 40), Amount: 1, Fee: raisedFee}.Sign(r.Net.Genesis.ChainID(), ledger.DevKey(receiver))
	setPrices := func(fee, reserve uint64) {
		r.submit(r.approved("--min-fee", strconv.FormatUint(fee, 10), "--reserve", strconv.FormatUint(reserve, 10)))
		r.Require(r.settings().MinFee == fee, "the least fee is not the one that was approved")
	}

	r.Scene("the fee and the reserve rise", HandOff, func() {
		r.requireAnswer(replaced, api.Pending)
		r.requireAnswer(patient, api.Pending)
		setPrices(raisedFee, raisedReserve)
		r.requireAnswer(pay(replacing, 0, old.MinFee), api.CodeFeeTooLow)
		r.requireAnswer(dust, api.CodeBelowReserve)
		r.requirePaid(pay(replacing, 0, raisedFee), pay(waiting, 0, raisedFee))
		r.AwaitBlocks(4)
		r.requireAnswer(patient, api.Pending)
		r.requirePaid(pay(replacing, 1, raisedFee))
	})
	r.Scene("they fall again", HandOff, func() {
		setPrices(old.MinFee, old.Reserve)
		r.requirePaid(patient, replaced) // the second through its replacement
	})

	var received, network api.Account
	r.Get("/v1/accounts/"+ledger.KeyOf(ledger.DevKey(receiver)).String(), &received)
	r.Get("/v1/accounts/"+ledger.NetworkAccount.String(), &network)
	r.Require(received.Balance == r.Network.Balance+4, "four payments of 1 brought %d", received.Balance-r.Network.Balance)
	r.Require(network.Balance >= 3*raisedFee, "the network's account has only %d", network.Balance)
	r.Require(!slices.ContainsFunc(r.Tenures(), func(t api.Tenure) bool { return t.Cause == ledger.CauseInvalid.String() }),
		"a producer made an invalid block")
}

// requireAnswer sends a transfer to the first gateway, and requires a status, or a refusal that may be retried.
func (r *Run) requireAnswer(t ledger.Transfer, want string) {
	var result api.Result
	r.Await("an answer about a transfer", func() bool {
		var reply api.BatchReply
		err := call(r.ctx, r.Net.Manifest().Gateways[0]+"/v1/transfers/batch", api.BatchRequest{Transfers: []string{hex.EncodeToString(t)}}, &reply)
		if err == nil {
			result = reply.Results[0]
		}
		return err == nil && result.Code != api.CodeOverloaded
	})
	r.Require(result.Status == want || result.Code == want && result.Retryable() && result.Needed > 0, "a transfer that should be %s got %+v", want, result)
}

func (r *Run) requirePaid(transfers ...ledger.Transfer) {
	ctx, cancel := context.WithTimeout(r.ctx, waitTimeout)
	defer cancel()
	outcomes, err := r.newClient().Submit(ctx, transfers, client.Options{})
	r.Must(errors.Join(err, r.ctx.Err()))
	for _, o := range outcomes {
		r.Require(o.Paid(), "the payment with nonce %d is %s: %s", o.Transfer.SignedNonce(), o.Status, o.Reason)
	}
}
