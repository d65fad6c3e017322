package node

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/internal/allowance"
	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/ledger"
)

// A surveyor holds a gateway's standing.Machine, which the readers of its links and watchStanding share.
type surveyor struct {
	published   atomic.Pointer[publishedView]
	readWaits   chan struct{} // a read has begun to wait for the signers
	dueSooner   chan struct{} // a message has brought the machine's next step forward
	paymentCame atomic.Bool
	answers     allowance.Table
	polls       sync.Map // the channel of each call of Attest, by its question

	mu      sync.Mutex
	machine *standing.Machine      // nil at other roles
	relay   *standing.SignersRelay // nil but at a signer
}

type publishedView struct {
	standing.View
	replaced chan struct{}
}

func (c Config) standing() standing.Config {
	config := standing.Config{
		Self: ledger.KeyOf(c.Key), ChainID: c.Genesis.ChainID(), Gateway: c.Role == Gateway, Verify: ledger.Key.Verify,
		Sign: func(text []byte) ledger.Signature { return ledger.Sign(c.Key, text) },
		NewNonce: func() (nonce standing.Nonce) {
			_, _ = rand.Read(nonce[:]) // it never fails
			return nonce
		},
	}
	for _, named := range c.Peers {
		config.Peers = append(config.Peers, named.Key)
	}
	return config
}

func (n *Node) openStanding() {
	s := &n.surveyor
	s.answers = allowance.New(n.isMember)
	s.published.Store(&publishedView{replaced: make(chan struct{})})
	if n.config.Role == Gateway {
		s.readWaits, s.dueSooner = make(chan struct{}, 1), make(chan struct{}, 1)
		s.machine = standing.New(time.Now(), n.standing, n.gatewayFacts())
	} else if n.config.Role == Signer {
		s.relay = standing.NewSignersRelay(n.standing)
	}
}

// Standing says where a gateway stands. The channel is closed when that changes. Whatever is read of the chain afterwards is
// at least as new as what the signers vouched for.
func (n *Node) Standing() (view *standing.View, replaced <-chan struct{}) {
	published := n.surveyor.published.Load()
	return &published.View, published.replaced
}

// AskSigners has a gateway begin a round of questions as soon as it may.
func (n *Node) AskSigners() { nudge(n.surveyor.readWaits) }

// AskSignersSoon has a gateway begin a round in time for a payment that has just come. It is cheap enough to call for each.
func (n *Node) AskSignersSoon() {
	if came := &n.surveyor.paymentCame; !came.Load() {
		came.Store(true)
	}
}

func nudge(waiter chan<- struct{}) {
	select {
	case waiter <- struct{}{}:
	default:
	}
}

func (n *Node) facts() standing.Facts {
	n.mu.Lock()
	rules, contact := n.state, n.contact
	n.mu.Unlock()
	view := n.tracker.View() // before the tip, which must be no older
	return standing.Facts{
		Tip: n.chain.Tip(), LastSigned: rules.Signed, Anchored: view.AnchoredHeight, Final: view.FinalHeight, Base: view.Fork.Tip().Height,
		CaughtUp: isCaughtUp(rules), Unfit: n.unfit.Load(), Contact: contact,
	}
}

func (n *Node) gatewayFacts() standing.GatewayFacts {
	facts := n.facts()
	return standing.GatewayFacts{
		Facts: facts, InOffice: n.tracker.InOffice(facts.Tip), AnchorAbove: n.tracker.View().HasAnchorAbove(facts.Tip.Height),
		MarkLags:  !n.tracker.View().MarkSuffices(facts.Tip),
		Connected: n.network.Connected(), Waits: n.waits(), BaseLost: n.hasLostBase(facts.Tip),
	}
}

// hasLostBase reports whether the base node fails, is silent, or has stood still as one does that has lost its peers.
// A simulator that signs its tips has no peers to lose.
func (n *Node) hasLostBase(tip *ledger.Tip) bool {
	mayLag := n.base.MayLag() || tip.Settings.Additions().Simulator == ledger.Key{}
	return !n.baseAnswers() || mayLag && n.base.TipAge() > ledger.FinalDepth*tip.Genesis.BaseInterval()
}

func (n *Node) baseAnswers() bool {
	return n.base.Failing() == nil && time.Since(n.base.ReadAt()) <= base.MaxTipWait+standing.MaxStaleness
}

func (n *Node) receiveStanding(from ledger.Key, frame []byte) error {
	message, err := standing.Decode(frame)
	if err != nil {
		return err
	}
	s := &n.surveyor
	if s.relay != nil {
		s.mu.Lock()
		sends := s.relay.Receive(time.Now(), n.chain.Tip(), n.network.Connected, from, message)
		s.mu.Unlock()
		n.sendStanding(sends)
	}
	if question, ok := message.(*standing.Question); ok {
		n.answerQuestion(from, question)
		return nil
	}
	if answer, ok := message.(*standing.Answer); s.machine == nil || ok && s.givePoll(from, answer) {
		return nil
	}
	s.mu.Lock()
	due := s.machine.Wake()
	sends := s.machine.Receive(time.Now(), from, message)
	if s.machine.Wake().Before(due) {
		nudge(s.dueSooner)
	}
	s.mu.Unlock()
	n.sendStanding(sends)
	if answer, ok := message.(*standing.Answer); ok && answer.Forwards && answer.Signed == nil && n.standing.Knows(n.chain.Tip(), from) {
		n.syncer.Heard(from, answer.Height) // on a detour, this may be the only news of blocks
	}
	return nil
}

func (n *Node) answerQuestion(from ledger.Key, question *standing.Question) {
	kind := allowance.AnswerToGateway
	if _, isSigner := n.chain.Tip().Signers.Index(from); isSigner {
		kind = allowance.AnswerToSigner
	}
	if n.surveyor.answers.Spend(from, kind) {
		n.network.Send(from, peer.Votes, standing.Encode(n.standing.Answer(time.Now(), n.facts(), from, question)))
	}
}

func (n *Node) sendStanding(sends []standing.Send) {
	for _, send := range sends {
		n.broadcast(send.To, standing.Encode(send.Message))
	}
}

// watchStanding steps a gateway's machine, and publishes what it concludes.
func (n *Node) watchStanding(ctx context.Context) error {
	s, timer := &n.surveyor, time.NewTimer(0)
	defer timer.Stop()
	for {
		changed, facts := n.Changed(), n.gatewayFacts()
		facts.PaymentCame = s.paymentCame.Swap(false)
		s.mu.Lock()
		out, view := s.machine.Step(time.Now(), facts), s.machine.View()
		s.mu.Unlock()
		n.publishStanding(view)
		n.blame.Miss(time.Now(), n.chain.Tip().Signers, view.Missing.Indexes())
		n.sendStanding(out.Sends)
		if out.RereadBase {
			n.base.AskAgain()
		}
		if !s.awaitStep(ctx, timer, changed) {
			return nil
		}
	}
}

// awaitStep waits until the machine is due, or the node has changed. It reports false if ctx ends first.
func (s *surveyor) awaitStep(ctx context.Context, timer *time.Timer, changed <-chan struct{}) bool {
	for readWaits := s.readWaits; ; {
		s.mu.Lock()
		timer.Reset(time.Until(s.machine.Wake()))
		s.mu.Unlock()
		select {
		case <-readWaits:
			readWaits = nil // all reads share the next round, so a flood of them costs nothing here
			s.mu.Lock()
			s.machine.Hurry(time.Now())
			s.mu.Unlock()
		case <-s.dueSooner:
		case <-changed:
			return true
		case <-timer.C:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

func (n *Node) publishStanding(view standing.View) {
	old := n.surveyor.published.Load()
	if view == old.View {
		return
	}
	n.surveyor.published.Store(&publishedView{view, make(chan struct{})})
	close(old.replaced)
	if view.Detour != old.Detour {
		n.outbox.Detour(view.Detour)
	}
	switch {
	case view.Lagging && !old.Lagging:
		n.log.Warn("this gateway cannot keep up with the chain, and sends wallets elsewhere; check its disk, its processor and its link", "height", n.chain.Tip().Height)
	case !view.Lagging && old.Lagging:
		n.log.Info("this gateway keeps up with the chain again")
	case view.CutOff && !old.CutOff:
		n.log.Warn("this gateway is cut off from the chain, and sends wallets elsewhere; `quillway doctor` says whom it cannot reach")
	case !view.CutOff && old.CutOff:
		n.log.Info("this gateway is no longer cut off")
	default:
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.announceChange()
}
