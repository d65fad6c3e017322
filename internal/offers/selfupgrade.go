package offers

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/rollcall"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Where the settings say so, a signer approves the next rule version unasked, once nearly every member has known it for long enough.
// Listed gateways add those approvals up, and offer the switch. They are ordinary approvals, so it still takes 70% of the weight,
// and is still vouched for.

// FrameApproval is followed by the hash of Tip.SelfUpgrade's terms, and a signer's vote for them. It takes the bulk lane, to listed gateways.
const FrameApproval = frames.Approval

const (
	// supportPercent of the weight leaves 20% to spare once the rest have stopped.
	supportPercent = 90
	// A signer asks pollsPerWait times in the settings' wait, but within these bounds.
	pollsPerWait              = 16
	shortestPoll, longestPoll = time.Second, time.Minute

	supportFile     = "support"
	maxSupportBytes = 1 << 20
)

// support is what a signer has found of one rule version. A member that is down counts by its last report.
type support struct {
	Version     uint32              `json:"version"`
	Knows       map[ledger.Key]bool `json:"knows"`
	SinceMillis uint64              `json:"since_ms"` // the date of the tip at which it became enough, or 0 while it is not
}

func (s *support) isEnough(tip *ledger.Tip) bool {
	knowing := ledger.NewBitmap(len(tip.Signers.Signers))
	for i, signer := range tip.Signers.Signers {
		if s.Knows[signer.Key] {
			knowing.Set(i)
		}
	}
	mostKnow := func(members ledger.Members) bool {
		lagging := slices.DeleteFunc(members.Keys(), func(key ledger.Key) bool { return s.Knows[key] })
		return len(members) == 0 || 2*len(lagging) < len(members)
	}
	return 100*float64(tip.Signers.Weight(knowing)) >= supportPercent*float64(tip.Signers.Total()) &&
		mostKnow(tip.Settings.Standing) && mostKnow(tip.Settings.Gateways) && mostKnow(tip.Settings.Keepers())
}

// poll returns what the members now say of a version.
func (b *Book) poll(ctx context.Context, tip *ledger.Tip, version uint32, before support) support {
	if before.Version != version {
		before = support{}
	}
	var members []rollcall.Member
	for _, signer := range tip.Signers.Signers {
		members = append(members, rollcall.Member{Key: signer.Key})
	}
	for _, m := range slices.Concat(tip.Settings.Standing, tip.Settings.Gateways) {
		members = append(members, rollcall.Member{Key: m.Key})
	}
	b.Roll.Call(ctx, members)
	now := support{Version: version, Knows: map[ledger.Key]bool{}}
	for _, m := range members {
		now.Knows[m.Key] = m.Release == nil && before.Knows[m.Key] || m.Release != nil && m.Release.NewestRules >= version
	}
	if now.isEnough(tip) {
		if now.SinceMillis = before.SinceMillis; now.SinceMillis == 0 {
			now.SinceMillis = tip.TimeMillis
		}
	}
	return now
}

// SelfUpgrade is a signer's part. The wait is by the blocks' dates, so that no step of its own clock shortens it.
func (b *Book) SelfUpgrade(ctx context.Context, vote func(ledger.Statement) ledger.VoteSignature) {
	path := b.FS.PathJoin(b.Dir, supportFile)
	found := b.readSupport(path)
	for wait.For(ctx, min(max(b.Chain.Tip().Settings.SelfUpgrade()/pollsPerWait, shortestPoll), longestPoll)) {
		tip, before := b.Chain.Tip(), found
		change := tip.SelfUpgrade()
		_, isSigner := tip.Signers.Index(b.Roll.Self)
		switch {
		case !b.isUpToDate() || b.Roll.Condition().Phase != tenure.Active:
			continue
		case change == nil || !isSigner || change.Settings.RuleVersion > b.Chain.NewestRules():
			found = support{}
		default:
			found = b.poll(ctx, tip, change.Settings.RuleVersion, before)
		}
		if found.SinceMillis != before.SinceMillis || !maps.Equal(found.Knows, before.Knows) {
			data, _ := json.Marshal(found)          // every field can be encoded
			_ = durable.WriteFile(b.FS, path, data) // or else a restart goes by the last that was saved
		}
		isDue := found.SinceMillis > 0 && tip.TimeMillis >= found.SinceMillis+uint64(tip.Settings.SelfUpgrade().Milliseconds())
		if isDue && len(b.lookAtOffers()) == 0 { // it would void a change that people have approved
			frame := codec.Append([]byte{FrameApproval}, &approval{change.Statement().Hash, vote(change.Statement())})
			for _, gateway := range tip.Settings.Gateways {
				b.Network.Send(gateway.Key, peer.Bulk, frame)
			}
		}
	}
}

// readSupport begins the wait again if the file is missing or damaged.
func (b *Book) readSupport(path string) (found support) {
	file, err := b.FS.Open(path)
	if err != nil {
		return support{}
	}
	defer file.Close()
	if json.NewDecoder(io.LimitReader(file, maxSupportBytes)).Decode(&found) != nil {
		return support{}
	}
	return found
}

type approval struct {
	terms     ledger.Hash
	signature ledger.VoteSignature
}

// Code implements codec.Value.
func (a *approval) Code(c *codec.Codec) {
	a.terms.Code(c)
	c.Fixed(a.signature[:])
}

// approvals are the checked votes that a gateway has for one switch, by signer.
type approvals struct {
	mu    sync.Mutex
	terms ledger.Hash
	votes map[int]ledger.VoteSignature
}

// ReceiveApproval takes the body of a FrameApproval. An error means that no honest peer would have sent it.
func (b *Book) ReceiveApproval(from ledger.Key, body []byte) error {
	var a approval
	if err := codec.Decode(body, &a); err != nil {
		return err
	}
	tip := b.Chain.Tip()
	signer, isSigner := tip.Signers.Index(from)
	if !isSigner || b.Role != tenure.Gateway {
		return nil
	}
	change := tip.SelfUpgrade()
	if change == nil || change.Statement().Hash != a.terms || len(b.lookAtOffers()) > 0 {
		return nil
	}
	certificate, err := b.approvals.add(tip, change.Statement(), signer, a.signature)
	if certificate != nil {
		change.Approval = *certificate
		_ = b.Offer(change) // it fails only if the chain has moved on to another epoch
	}
	return err
}

// add returns a certificate once a quorum has approved.
func (as *approvals) add(tip *ledger.Tip, statement ledger.Statement, signer int, signature ledger.VoteSignature) (*ledger.Certificate, error) {
	as.mu.Lock()
	defer as.mu.Unlock()
	if as.terms != statement.Hash {
		as.terms, as.votes = statement.Hash, map[int]ledger.VoteSignature{}
	}
	if _, known := as.votes[signer]; known {
		return nil, nil
	}
	if tip.Signers.VerifyVotes(tip.Genesis.ChainID(), statement, []int{signer}, signature) != nil {
		return nil, errors.New("an approval that is not its sender's")
	}
	as.votes[signer] = signature
	signers := ledger.NewBitmap(len(tip.Signers.Signers))
	for i := range as.votes {
		signers.Set(i)
	}
	if !tip.Signers.IsQuorum(tip.Signers.Weight(signers)) {
		return nil, nil
	}
	sum, err := ledger.SumVotes(slices.Collect(maps.Values(as.votes)))
	if err != nil {
		return nil, err
	}
	return &ledger.Certificate{Signers: signers, Signature: sum}, nil
}
