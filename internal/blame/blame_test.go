package blame_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/blame"
	"github.com/tallyport/quillway/ledger"
)

var (
	start             = time.Unix(1_800_000_000, 0)
	producer, gateway = ledger.Key{'p'}, ledger.Key{'g'}
	liar, light, rest = ledger.Key{1}, ledger.Key{2}, ledger.Key{3}
	tip               = &ledger.Tip{
		Signers:  &ledger.SignerSet{Signers: []ledger.Signer{{Key: liar, Weight: 30}, {Key: light, Weight: 1}, {Key: rest, Weight: 69}}},
		Settings: &ledger.Settings{Gateways: ledger.Members{{Key: gateway}}},
	}
)

func rung(n uint32) ledger.Turn { return ledger.Turn{}.OnRung(n) }

func TestAReportIsBelievedOnlyFromMoreWeightThanMayLie(t *testing.T) {
	for _, early := range []bool{false, true} {
		var r blame.Record
		own := blame.Report{Next: rung(1), Producer: ledger.Key{'w'}}
		told := blame.Report{Next: rung(1), Producer: producer, Cause: ledger.CauseBacklog, Gateways: []ledger.Key{gateway, gateway, {'x'}}}
		if !early {
			r.Saw(start, tip, own)
		}
		for _, from := range []ledger.Key{liar, liar, gateway} {
			r.Hear(tip, from, told)
		}
		if early {
			r.Saw(start, tip, own)
		}
		r.Hear(tip, rest, blame.Report{Next: rung(2), Producer: producer, Cause: ledger.CauseBacklog})
		require.Equal(t, own, r.Failures(start)[0].Report)

		r.Hear(tip, light, told)
		told.Gateways = told.Gateways[:1]
		require.Equal(t, []blame.Failure{{At: start, Report: told}}, r.Failures(start))
	}
}

func TestTheRecordIsBoundedInSizeAndAge(t *testing.T) {
	var r blame.Record
	for i := range uint32(2 * blame.MaxFailures) {
		r.Saw(start, tip, blame.Report{Next: rung(1 + i)})
	}
	for i := range uint32(2 * blame.MaxFailures) {
		r.Hear(tip, rest, blame.Report{Next: rung(1 + i), Cause: ledger.CauseLate})
	}
	failures := r.Failures(start.Add(blame.ShownFor))
	require.Len(t, failures, blame.MaxFailures)
	require.Equal(t, blame.Report{Next: rung(2 * blame.MaxFailures), Cause: ledger.CauseLate}, failures[len(failures)-1].Report)
	require.Empty(t, r.Failures(start.Add(blame.ShownFor+1)))
}

func TestAProducerIsNoSuspectForWhatASuspectGatewaySaysOfIt(t *testing.T) {
	var failures []blame.Failure
	add := func(count int, r blame.Report) {
		for range count {
			failures = append(failures, blame.Failure{Report: r})
		}
	}
	hostile := ledger.Key{'h'}
	add(9, blame.Report{Producer: producer, Cause: ledger.CauseBacklog, Gateways: []ledger.Key{gateway}})
	add(1, blame.Report{Producer: ledger.Key{'q'}, Cause: ledger.CauseBacklog, Gateways: []ledger.Key{gateway}})
	add(2, blame.Report{Producer: hostile, Cause: ledger.CauseStuck})
	require.False(t, blame.Summarize(failures).Producers[0].Suspect, "two failures are no pattern")

	add(1, blame.Report{Producer: hostile, Cause: ledger.CauseLate})
	s := blame.Summarize(failures)
	require.True(t, s.Gateways[0].Suspect)
	require.Equal(t, hostile, s.Producers[0].Key)
	for _, p := range s.Producers {
		require.Equal(t, p.Key == hostile, p.Suspect)
	}
}

func TestAProducerIsUnconfirmedUntilSignersNameItWhateverTheirCauses(t *testing.T) {
	var r blame.Record
	r.Saw(start, tip, blame.Report{Next: rung(1), Producer: ledger.Key{'w'}, Cause: ledger.CauseSilent})
	r.Hear(tip, liar, blame.Report{Next: rung(1), Producer: producer, Cause: ledger.CauseLate})
	require.True(t, r.Failures(start)[0].Unconfirmed)
	r.Hear(tip, light, blame.Report{Next: rung(1), Producer: producer, Cause: ledger.CauseStuck})
	require.Equal(t, []blame.Failure{{At: start, Report: blame.Report{Next: rung(1), Producer: producer}}}, r.Failures(start))
}

func TestAHandOffJustAfterAnOutageNamesTheMissingSigners(t *testing.T) {
	named := func(missing []int, lasts, later time.Duration) []string {
		var r blame.Record
		r.Miss(start.Add(-time.Minute), tip.Signers, nil)
		r.Miss(start, tip.Signers, missing)
		r.Miss(start.Add(lasts), tip.Signers, nil)
		r.Saw(start.Add(lasts+later), tip, blame.Report{Next: rung(1), Producer: producer})
		return r.Failures(start)[0].Missing
	}
	require.Equal(t, []string{liar.Short(), light.Short()}, named([]int{0, 1}, time.Minute, time.Second))
	require.Empty(t, named([]int{0}, time.Minute, time.Second), "the rest were a quorum")
	require.Empty(t, named([]int{0, 1}, time.Second, time.Second), "the gateway had only just woken")
	require.Empty(t, named([]int{0, 1}, time.Minute, time.Minute), "the outage was long over")
}

func TestAnOutageOfSignersMakesNobodyASuspect(t *testing.T) {
	for _, missing := range [][]string{nil, {"ana", "bo"}} {
		var failures, read []blame.Failure
		for _, accused := range []ledger.Key{producer, producer, producer, {'q'}} {
			report := blame.Report{Producer: accused, Cause: ledger.CauseStuck, Gateways: []ledger.Key{gateway}}
			failures = append(failures, blame.Failure{Report: report, Missing: missing})
		}
		checkup, err := json.Marshal(failures) // as the doctor gets them
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(checkup, &read))
		s := blame.Summarize(read)
		require.Equal(t, 3, s.Producers[0].Turns)
		require.Equal(t, missing == nil, s.Producers[0].Suspect)
		require.Equal(t, missing == nil, s.Gateways[0].Suspect)
		require.Equal(t, missing != nil, s.Producers[0].Causes["no_quorum"] == 3)
	}
}

func TestANodeThatWasPausedChargesNobodyWithTheNextHandOff(t *testing.T) {
	for pause, missing := range map[time.Duration]int{time.Second: 0, 8 * time.Second: 1} {
		var r blame.Record
		r.Awake(start, light)
		r.Awake(start.Add(pause), light)
		r.Miss(start.Add(pause), tip.Signers, []int{2}) // it finds its old links broken
		r.Saw(start.Add(pause), tip, blame.Report{Next: rung(1), Producer: producer})
		require.Len(t, r.Failures(start)[0].Missing, missing)
	}
}

func TestTheTurnsThatAProducerWinsWhileItIsDownAreOneFailure(t *testing.T) {
	for apart, suspect := range map[time.Duration]bool{2 * time.Second: false, 20 * time.Second: true} {
		var r blame.Record
		for i := range 5 {
			r.Saw(start.Add(time.Duration(i)*apart), tip, blame.Report{Next: rung(uint32(1 + i)), Producer: producer, Cause: ledger.CauseSilent})
		}
		summed := blame.Summarize(r.Failures(start)).Producers[0]
		require.Equal(t, 5, summed.Turns)
		require.Equal(t, suspect, summed.Suspect)
	}
}

func TestAGatewayRemembersItsOutagesAndPausesForAnHour(t *testing.T) {
	var r blame.Record
	at := func(seconds time.Duration) time.Time { return start.Add(seconds * time.Second) }
	for _, outage := range [][2]time.Duration{{0, 1}, {20, 28}} {
		r.Miss(at(outage[0]), tip.Signers, []int{2})
		r.Miss(at(outage[1]), tip.Signers, nil)
	}
	for _, second := range []time.Duration{39, 40, 54, 55} {
		r.Running(at(second))
	}
	r.Saw(at(55), tip, blame.Report{Next: rung(1), Producer: producer})
	require.Empty(t, r.Failures(at(55))[0].Missing, "the signers were there")
	r.Miss(at(70), tip.Signers, []int{2})
	absent := []string{rest.Short()}
	all := []blame.Interruption{{Began: at(20), Ended: at(28), Missing: absent}, {Began: at(40), Ended: at(54)}, {Began: at(70), Missing: absent}}
	require.Equal(t, all, r.Interruptions(at(75)))
	require.Equal(t, all[2:], r.Interruptions(at(75).Add(2*blame.ShownFor)))
}

func TestAProducerThatIsPassedOverWhileItIsDownHasFailedOnce(t *testing.T) {
	for _, causes := range [][]ledger.Cause{{ledger.CauseSilent, ledger.CausePassedOver}, {ledger.CausePassedOver, ledger.CauseSilent}} {
		var r blame.Record
		for i := range 4 { // two for each time that it is killed
			at := start.Add(time.Duration(i/2)*time.Minute + time.Duration(i)*time.Second)
			r.Saw(at, tip, blame.Report{Next: rung(uint32(1 + i)), Producer: producer, Cause: causes[i%2]})
		}
		for i, f := range r.Failures(start) {
			require.Equal(t, i%2 == 1, f.Again)
		}
		require.False(t, blame.Summarize(r.Failures(start)).Producers[0].Suspect)
	}
}
