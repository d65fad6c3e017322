package standing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// To a gateway whose clocks stood still, the signers seem to leap ahead in no time.
func TestAReadWaitsForWhatSignersSayAfterItCame(t *testing.T) {
	r := newRig(t, 30, 70)
	r.say(vouching(0), 1)
	r.run(time.Second + tick/2)
	vouched := r.read()
	require.False(t, vouched())
	require.LessOrEqual(t, r.timeTo(vouched), weighGap, "the signers are asked at once")

	r.say(vouching(5), 1)
	require.True(t, r.current())
	vouched = r.read()
	r.stays("it goes by what they said before the read came", func() bool { return !vouched() })
}

func TestAnAnswerCountsOnlyForTheQuestionThatItRepeats(t *testing.T) {
	r := newRig(t, 1)
	r.roundTrip = time.Second
	r.sayAll(vouching(0))
	r.step()
	first := r.arriving[0]
	clear(r.reports)
	for range 100 {
		r.Receive(r.now, first.from, first.message)
		r.Receive(r.now, first.from, &Answer{Nonce: Nonce{0xff}})
		r.run(tick)
		require.Equal(t, dawn, r.view.VouchedAt)
	}
	require.LessOrEqual(t, len(r.survey.rounds), int(roundLife/tick)+1)
}

// A stranger's reads keep a round of questions under way. A read that comes meanwhile must not wait for two.
func TestReadsWithNoTokenAreQuickThoughTheSignersAreFarAway(t *testing.T) {
	for _, signers := range []int{2, 200} {
		r := newRig(t, slices.Repeat([]uint64{1}, signers)...)
		r.roundTrip = 140 * time.Millisecond
		r.sayAll(vouching(0))
		r.run(time.Second)
		for i := range 10 {
			r.read()
			r.run(time.Duration(i) * 7 * time.Millisecond)
			vouched := r.read()
			require.Less(t, r.timeTo(func() bool { r.Hurry(r.now); return vouched() }), 250*time.Millisecond, "a read waited")
		}
	}
}

// Each block reaches the gateway a second after the signers signed it, and by then they have signed later ones.
func TestAGatewayStaysCurrentWithNoReadsThoughItIsFarAwayAndAlwaysLate(t *testing.T) {
	const blockInterval, blocksLate = 250 * time.Millisecond, 4
	r := newRig(t, 30, 70)
	r.roundTrip = 400 * time.Millisecond
	for height := uint64(blocksLate); height < 200; height++ {
		r.say(vouching(height), 1)
		r.commit(height - blocksLate)
		r.run(blockInterval)
		require.True(t, height < 3*blocksLate || r.current(), "at height %d", height)
	}
}

func TestAFloodOfReadsIsNoFloodForTheSigners(t *testing.T) {
	for _, signers := range []int{40, 200} {
		r := newRig(t, slices.Repeat([]uint64{1}, signers)...)
		askedInASecondOfReads := func() int {
			clear(r.asked)
			for range 1000 {
				r.Hurry(r.now)
				r.run(time.Millisecond)
			}
			return sum(r.asked)
		}
		r.sayAll(vouching(0))
		r.run(time.Second)
		require.InDelta(t, 2000, askedInASecondOfReads(), 200)

		r.sayAll(vouching(5))
		r.run(2 * MaxStaleness)
		require.Less(t, askedInASecondOfReads(), 3*signers, "it has been left behind")
	}
}

func TestAGatewayOutOfTouchAsksOnlyThoseItKnows(t *testing.T) {
	r := newRig(t, 1, 1, 1)
	honest, silent := r.signers[0], r.signers[1]
	r.facts.Connected = []ledger.Key{honest, silent, helper, stranger}
	r.reports[honest], r.reports[helper] = Report{}, Report{}
	askedInASecond := func() map[ledger.Key]int {
		r.run(2 * time.Second)
		clear(r.asked)
		clear(r.askedThrough)
		r.run(time.Second)
		return r.asked
	}
	r.facts.CaughtUp = false
	r.step()
	r.read()
	r.run(time.Second)
	require.Empty(t, r.asked, "it has not caught up")

	r.facts.CaughtUp, r.facts.Contact = true, Contact{}
	require.Equal(t, map[ledger.Key]int{honest: 2, helper: 5, silent: 10}, askedInASecond(), "a peer is asked until it answers")
	require.Equal(t, map[ledger.Key]int{helper: 2, honest: 2}, r.askedThrough, "under a quorum answers")
	require.False(t, r.view.CutOff)

	delete(r.reports, honest)
	r.timeTo(func() bool { return r.view.CutOff })

	r.facts.Connected, r.facts.HeartbeatAt = append(r.facts.Connected, r.signers[2]), forEver
	r.facts.BlockAt, r.facts.KeptWaiting = forEver, true
	r.sayAll(vouching(0))
	require.Equal(t, map[ledger.Key]int{honest: 2, silent: 2, r.signers[2]: 2}, askedInASecond(), "it is in touch, and only asks signers to vouch")
	require.Empty(t, r.askedThrough)
	require.False(t, r.view.CutOff)
}

func FuzzDecode(f *testing.F) {
	for _, message := range []Message{&Question{}, &Answer{}, &Answer{Signed: &Attestation{}}, &RelayRequest{}} {
		f.Add(Encode(message))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if message, err := Decode(frame); err == nil {
			require.Equal(t, frame, Encode(message))
		}
	})
}

// BenchmarkASecondOfReads is the machine's work at 200 signers while reads with no token keep coming.
func BenchmarkASecondOfReads(b *testing.B) {
	r := newRig(b, slices.Repeat([]uint64{1}, 200)...)
	r.sayAll(vouching(0))
	for b.Loop() {
		for range 10 {
			r.Hurry(r.now)
			r.run(tick)
		}
	}
}
