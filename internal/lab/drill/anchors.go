package drill

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func init() {
	register(&Drill{
		Name: "hostile-anchors", About: "An outsider posts decoy, skipping, repeated and junk anchors through a signer change; every receipt must verify",
		Script: hostileAnchors, RealTime: true, Weights: inGroups(25, 25, 25, 25), MinSigners: 4,
		Tune: func(config *Config) { config.Load.Traffic.Rate = 100 }, // since each transfer's receipt is checked
	})
}

func hostileAnchors(r *Run) {
	r.Prove(!r.Net.Manifest().Bitcoin, "the outsider has no bitcoin to post anchors with; leave out --base")
	o := outsider{r, r.Net.BaseClient("outsider")}
	r.AwaitBlocks(2)
	r.Scene("true anchors among decoys, and old ones again", HandOff, o.postDecoys)
	r.Scene("an anchor that skips a switch", HandOff, func() {
		signer := r.signers().Signers[0]
		o.skipSwitch("--weight", fmt.Sprintf("%s=%d", signer.Name, signer.Weight-1))
	})
	r.Scene("an anchor that skips a switch of settings alone", HandOff, func() {
		o.skipSwitch("--reserve", fmt.Sprint(r.Net.Genesis.Settings.Reserve+1))
	})
	r.Scene("the base chain is full of junk", Unnoticed, o.flood)
	r.Scene("an empty gateway starts", Unnoticed, func() {
		began := time.Now()
		node, err := r.Net.Add(r.ctx, service.Gateway)
		r.Must(err)
		r.Await(node.Name+" to be at the tip", r.atTip(r.Status().Height))
		r.Time("started", time.Since(began), 0)
	})
	awaitFinality(r)
	r.requireEveryReceipt()
}

// An outsider has no key, only what gateways tell anyone.
type outsider struct {
	*Run
	base *simchain.Client
}

func (o outsider) anchorOf(height uint64) ledger.Anchor {
	data, err := hex.DecodeString(o.Block(height).Signed)
	o.Must(err)
	var signed ledger.Signed
	o.Must(codec.Decode(data, &signed))
	return signed.Anchor()
}

// aheadOfProducers lets an outsider's anchors be the only ones in a base block. On Bitcoin a higher
// fee does as much; here a reorg drops the producers' anchors while they are paused.
func (o outsider) aheadOfProducers(post func()) {
	paused := o.Inject("pause nodes=%s", strings.Join(o.named("producer"), ","))
	o.mine()
	o.Inject("reorg depth=1")
	post()
	o.mine()
	tip, err := o.Net.BaseTip(o.ctx)
	o.Must(err)
	o.Heal(paused)
	for _, gateway := range o.Net.Manifest().Gateways {
		o.Await(gateway+" to read the outsider's base block", func() bool {
			var status api.Status
			return call(o.ctx, gateway+"/v1/status", nil, &status) == nil && status.Base.Hash == tip.String()
		})
	}
}

// postDecoys anchors the tip in a transaction whose input begins as the anchor does.
func (o outsider) postDecoys() {
	halt := o.Steady()
	o.AwaitBlocks(2)
	old, tip := o.anchorOf(1), o.anchorOf(o.Status().Height)
	o.Prove(o.Status().AnchoredHeight < tip.Height, "block %d is anchored already", tip.Height)
	o.aheadOfProducers(func() {
		for _, op := range [][]byte{tip.Op(), old.Op()} {
			o.Must(o.base.PostWithInput(o.ctx, op, op[:len("QWa")+8+32]))
		}
	})
	o.Await("the outsider's anchor to count", func() bool { return o.Status().AnchoredHeight == tip.Height })
	o.Heal(halt)
}

// skipSwitch makes a change that leaves the keys alone, so that the certificates after it would pass before it too.
func (o outsider) skipSwitch(change ...string) {
	halt := o.Steady()
	switched := o.submit(o.approved(change...))
	o.AwaitBlocks(2)
	skipping := o.anchorOf(o.Status().Height)
	o.Prove(skipping.Verify(o.Net.Genesis.ChainID(), o.Net.Genesis.Signers) == nil, "the new set's certificate is not the old one's")
	o.aheadOfProducers(func() { o.Must(o.base.Post(o.ctx, skipping.Op(), 0)) })
	o.Require(o.Status().AnchoredHeight < skipping.Height, "an anchor of block %d skipped the switch in block %d", skipping.Height, switched)
	o.Heal(halt)
	o.Await("the new set's blocks to be anchored", func() bool { return o.Status().AnchoredHeight >= skipping.Height })
	o.Require(o.Block(switched).Anchor.Height == switched, "the switch block, %d, has no anchor of its own", switched)
}

// flood fills base blocks with anchors that each take a pairing to refute, and that outbid all others.
func (o outsider) flood() {
	const floodedBlocks = 3
	halt := o.Steady()
	certificate, posted := o.anchorOf(1).Certificate, 0
	names := slices.Concat([]string{"junk", "more junk", "yet more", "the rest"}, o.producerKeys())
	first := o.Status().Height + 1
	for range floodedBlocks {
		for _, name := range slices.Backward(names) { // the producers' own names, which nobody checks, first
			for source := o.Net.BaseClient(name); ; posted++ {
				junk := ledger.Anchor{Height: math.MaxUint32, Certificate: certificate}
				rand.Read(junk.Hash[:])
				if source.Post(o.ctx, junk.Op(), 1) != nil {
					break
				}
			}
		}
		o.AwaitBlocks(2)
		o.mine()
	}
	o.Figure("junk_anchors", float64(posted), "", 0)
	o.Prove(posted > 100*base.OpenPlaces, "only %d junk anchors were taken", posted)
	o.Await("a producer's anchor to count among the junk", func() bool { return o.Status().AnchoredHeight >= first })
	o.Heal(halt)
}

func (r *Run) producerKeys() (keys []string) {
	for _, name := range r.named("producer") {
		keys = append(keys, r.keyOf(name).String())
	}
	return keys
}

// requireEveryReceipt has the Go client prove each final transfer final, against the base chain.
func (r *Run) requireEveryReceipt() {
	const atOnce = 8
	ctx, cancel := context.WithTimeout(r.ctx, 2*waitTimeout)
	defer cancel()
	c := r.newClient()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	var proven atomic.Int64
	for height := range r.Status().FinalHeight {
		block, _ := r.wholeBlock(height + 1)
		for _, transfer := range block.Transfers {
			group.Go(func() error {
				limited, cancel := context.WithTimeout(ctx, waitTimeout/6)
				defer cancel()
				_, err := c.Receipt(limited, transfer.ID(r.Net.Genesis.ChainID()), client.Final)
				if err != nil {
					return errors.Join(fmt.Errorf("a transfer of block %d", block.Height), err)
				}
				proven.Add(1)
				return nil
			})
		}
	}
	err := group.Wait()
	r.Require(err == nil, "a final transfer has no receipt that verifies: %v", err)
	r.Prove(err != nil || proven.Load() > 0, "no transfer was final")
	r.Figure("receipts_verified", float64(proven.Load()), "", 0)
}
