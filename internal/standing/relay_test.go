package standing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestLiarsAndALateSignerCannotVouchForAGatewayThatReachesAnHonestGateway(t *testing.T) {
	r, height := newRig(t, 30, 1, 69), uint64(0)
	r.say(vouching(0), 0, 1)
	r.relayed = func(nonce Nonce) []*Answer { return r.signedBy(nonce, vouching(height), 2) }
	r.timeTo(r.current)
	r.stays("the others vouch for it through the helper", r.current)
	height++
	r.run(MaxStaleness)
	r.stays("the others have signed a block", r.notCurrent)
}

// The signers have later blocks, and so has the other gateway.
func TestALyingGatewayAndADateAheadCannotHideThatABlockCameLate(t *testing.T) {
	for name, lie := range map[string]func(*rig, Nonce) []*Answer{
		"it gives only its own word": func(_ *rig, nonce Nonce) []*Answer { return []*Answer{{Nonce: nonce}} },
		"it counts a liar often":     func(r *rig, nonce Nonce) []*Answer { return r.signedBy(nonce, vouching(0), 0, 0, 0) },
		"it repeats an old answer": func(r *rig, nonce Nonce) []*Answer {
			heard := r.signedBy(Nonce{}, vouching(0), 1)
			heard[0].Nonce = nonce
			return heard
		},
		"it changes an answer": func(r *rig, nonce Nonce) []*Answer {
			heard := r.signedBy(nonce, vouching(3), 1)
			heard[0].Report = vouching(0)
			return heard
		},
		"it gives a liar's answer another's name": func(r *rig, nonce Nonce) []*Answer {
			heard := r.signedBy(nonce, vouching(0), 0)
			heard[0].Signed.Signer = r.signers[1]
			return heard
		},
	} {
		r := newRig(t, 30, 70)
		r.reports[helper] = vouching(0)
		r.relayed = func(nonce Nonce) []*Answer { return lie(r, nonce) }
		r.stays("it takes itself for current when "+name, r.notCurrent)
	}
}

func TestALyingGatewayCannotKeepAnotherCheckingSignatures(t *testing.T) {
	r := newRig(t, 30, 70)
	r.relayed = func(nonce Nonce) []*Answer {
		return slices.Repeat([]*Answer{{Nonce: nonce, Signed: &Attestation{Signer: r.signers[1]}}}, 100)
	}
	r.run(time.Second)
	require.Equal(t, len(r.signers)*r.askedThrough[helper], r.verified)
}

func TestAGatewayThatReachesTooFewSignersAsksThemThroughAnother(t *testing.T) {
	r := newRig(t, 60, 40)
	r.say(vouching(0), 0)
	r.relayed = func(nonce Nonce) []*Answer { return r.signedBy(nonce, vouching(0), 0, 1) }
	r.run(time.Second + tick/2)
	r.stays("the signers vouch for it", r.current)
	require.InDelta(t, 62, r.askedThrough[helper], 2)
	require.Equal(t, r.askedThrough[helper], r.verified, "it checks only the answers that it did not hear itself")
	require.LessOrEqual(t, r.timeTo(r.read()), weighGap, "a read has them asked at once")

	r.say(vouching(0), 1)
	r.run(time.Second)
	clear(r.askedThrough)
	r.run(time.Minute)
	require.Empty(t, r.askedThrough, "it reaches a quorum itself")

	r.roundTrip = 440 * time.Millisecond
	r.run(time.Second)
	clear(r.reports)
	r.stays("it turns to the other in time", r.current)

	r.roundTrip = MaxStaleness
	r.run(MaxStaleness)
	r.stays("an answer is as old as its question", r.notCurrent)
}

func TestLiarsWhoAnswerDoNotKeepAGatewayFromAskingTheRestThroughAnother(t *testing.T) {
	r := newRig(t, 30, 45, 25)
	r.say(vouching(900), 0)
	r.say(vouching(0), 1)
	r.relayed = func(nonce Nonce) []*Answer { return r.signedBy(nonce, vouching(0), 2) }
	r.timeTo(r.current)
	r.stays("the honest signers vouch for it", r.current)
}

func TestAGatewayStaysCurrentIfOneOfManyOthersReachesTheSigners(t *testing.T) {
	r := newRig(t, 1)
	for i := range byte(13) {
		r.config.Peers, r.facts.Connected = append(r.config.Peers, ledger.Key{20, i}), append(r.facts.Connected, ledger.Key{20, i})
	}
	r.roundTrip = 440 * time.Millisecond
	r.relayed = func(nonce Nonce) []*Answer { return r.signedBy(nonce, vouching(0), 0) }
	r.timeTo(r.current)
	clear(r.askedThrough)
	r.stays("each has its turn in time", r.current)
	require.Equal(t, 60*5, sum(r.askedThrough), "it asks five of the fourteen in each round")
	require.Len(t, r.askedThrough, 14, "any of them may be the one")
}

func TestAGatewayPassesOnEachSignersAnswerOnceWhateverLiarsSay(t *testing.T) {
	r, nonce := newRig(t, 30, 15, 25, 30), Nonce{0xff}
	r.say(vouching(900), 0)
	r.say(vouching(0), 1, 2)
	r.Receive(r.now, helper, &RelayRequest{nonce})
	r.run(time.Second)
	for _, from := range []int{0, 0, 3, 3} { // a liar repeats itself, and an honest signer is slow
		r.send(r.Receive(r.now, r.signers[from], r.signedBy(nonce, vouching(0), from)[0]))
	}
	r.send(r.Receive(r.now, stranger, &Answer{Nonce: nonce, Signed: &Attestation{Signer: stranger}}))
	require.Equal(t, append(r.signedBy(nonce, vouching(900), 0), r.signedBy(nonce, vouching(0), 1, 2, 3)...), r.passedOn[helper])
	r.run(roundLife)
	require.Empty(t, r.relay.errands)
}

func TestAGatewayAsksTheSignersForOthersAtItsOwnPace(t *testing.T) {
	r := newRig(t, 1)
	r.sayAll(vouching(0))
	askers := []ledger.Key{helper, stranger}
	for i := range byte(200) {
		askers = append(askers, ledger.Key{20, i})
	}
	r.facts.Connected = append(r.facts.Connected, askers[1:]...)
	const seconds = 10
	for i := range seconds * 100 {
		for j, asker := range askers {
			r.Receive(r.now, asker, &RelayRequest{Nonce{0xff, byte(j), byte(i), byte(i >> 8)}})
		}
		r.step()
		r.run(10 * time.Millisecond)
	}
	var rounds int
	for _, answers := range r.passedOn {
		rounds += len(answers)
	}
	require.InDelta(t, seconds*int(time.Second/leastRoundGap), rounds, 1)
	for _, early := range askers[:2] {
		require.GreaterOrEqual(t, len(r.passedOn[early]), seconds, "newer strangers have taken its turns")
	}

	r.facts.Connected = r.signers
	r.run(time.Second)
	require.Empty(t, r.relay.waiting, "they have gone")
}

func TestAGatewayThatIsNotListedAsksTheSignersForNoStranger(t *testing.T) {
	r := newRig(t, 1)
	r.sayAll(vouching(0))
	r.config.Self, r.facts.Connected = ledger.Key{6}, append(r.facts.Connected, stranger)
	r.Receive(r.now, stranger, &RelayRequest{Nonce{0xfe}})
	r.Receive(r.now, helper, &RelayRequest{Nonce{0xff}})
	r.run(time.Second)
	require.Empty(t, r.passedOn[stranger])
	require.Len(t, r.passedOn[helper], 1)
}
