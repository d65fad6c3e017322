package tenure_test

import (
	"crypto/ed25519"
	"testing"
	"time"
	"unicode"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

var keeperKeys = []ed25519.PrivateKey{witnessKey, secondKey, ledgertest.Key("third"), ledgertest.Key("fourth")}

// keptBy founds a network with so many keepers. Its subject has just started, and has read the base chain.
func keptBy(t *testing.T, role tenure.Role, keepers int, standIns bool, change ...func(*subject)) *subject {
	s := newSubject(t, role, func(s *subject) {
		genesis := s.signers.Genesis()
		genesis.Settings.Gateways = nil
		for _, key := range keeperKeys[:keepers] {
			genesis.Settings.Gateways = append(genesis.Settings.Gateways, ledger.Member{Key: ledger.KeyOf(key)})
		}
		genesis.Settings.SetStandIns(standIns)
		s.config.Tip, s.config.Founding = genesis.Tip(), false
		for _, apply := range change {
			apply(s)
		}
	})
	s.step(tenure.Anchored{Settled: true})
	return s
}

// keeperWith returns the first of two keepers, whose bucket the test may change.
func keeperWith(t *testing.T, b *tenure.Bucket, change ...func(*subject)) *subject {
	return keptBy(t, tenure.Gateway, 2, false, append(change, func(s *subject) {
		s.config.Self, s.config.Crypto = ledger.KeyOf(witnessKey), tenure.Keys{ChainID: s.chainID, Node: witnessKey}
		s.config.Bucket = func() tenure.Bucket { return *b }
	})...)
}

func (s *subject) keeperAnswers(keeper int, reading tenure.Reading, status tenure.Status) {
	answer := s.answer(1, status)
	answer.Starting, answer.Bucket = true, reading
	answer.Signature = ledger.Sign(keeperKeys[keeper], answer.Statement().Message(s.chainID))
	s.hear(ledger.KeyOf(keeperKeys[keeper]), answer)
}

func (s *subject) keepersAnswer(readings ...tenure.Reading) {
	for keeper, reading := range readings {
		s.keeperAnswers(keeper, reading, tenure.Status{})
	}
}

func TestAKeeperAnswersForItsBucketOnlyOnceItHasReadAndCheckedTheTail(t *testing.T) {
	b := &tenure.Bucket{Unread: true}
	s := keeperWith(t, b)
	require.Equal(t, tenure.Unread, s.ownAnswer(tenure.Query{}).Bucket)
	*b = tenure.Bucket{Outside: true}
	require.Equal(t, tenure.NoTail, s.ownAnswer(tenure.Query{}).Bucket)

	b.Newest = ledger.Anchor{Height: 7, Hash: ledger.Hash{7}}
	answer := s.ownAnswer(tenure.Query{})
	require.Equal(t, tenure.Unread, answer.Bucket)
	require.Zero(t, answer.Status.Tip.Height, "a certificate that fails would void the answer")

	b.Newest = s.signedUpTo(s.block(0)).Tip
	for outside, reading := range map[bool]tenure.Reading{false: tenure.Read, true: tenure.ReadOutside} {
		b.Outside = outside
		answer = s.ownAnswer(tenure.Query{})
		require.Equal(t, reading, answer.Bucket)
		require.Equal(t, b.Newest, answer.Status.Tip)
	}
	require.Equal(t, uint64(1), s.State().Target, "it must not answer clients from before that block")
}

func TestATailThatEndsEarlyDoesNotPassForTheBucketsEnd(t *testing.T) {
	b := &tenure.Bucket{Outside: true}
	s := keeperWith(t, b)
	b.Newest = s.signedUpTo(s.block(0)).Tip
	b.Reached = b.Newest.Height + 1
	require.Equal(t, tenure.Unread, s.ownAnswer(tenure.Query{}).Bucket, "a name or a segment shows a later block")

	b.Reached, b.Stopped = b.Newest.Height, true
	answer := s.ownAnswer(tenure.Query{})
	require.Equal(t, tenure.NoTail, answer.Bucket, "a tail that has stopped stands in for nobody")
	require.Equal(t, b.Newest, answer.Status.Tip)
}

func TestAnActiveKeeperHoldsNobodyUpForItsBucket(t *testing.T) {
	s := keeperWith(t, &tenure.Bucket{Unread: true})
	s.comeBack()
	require.Equal(t, tenure.NoTail, s.ownAnswer(tenure.Query{}).Bucket)
}

func TestEarlierReleasesGetAKeepersWholeAnswerAndNoOther(t *testing.T) {
	b := &tenure.Bucket{Unread: true}
	s := keeperWith(t, b, underTheFirstRules)
	s.ownAnswer(tenure.Query{})
	*b = tenure.Bucket{Newest: s.signedUpTo(s.block(0)).Tip}
	s.ownAnswer(tenure.Query{})
	var kinds []byte
	for _, answer := range sent[*tenure.Answer](s) {
		frame := tenure.Encode(answer)
		decoded, err := tenure.Decode(frame)
		require.NoError(t, err)
		require.Equal(t, answer.Bucket, decoded.(*tenure.Answer).Bucket)
		kinds = append(kinds, frame[0])
	}
	require.Equal(t, []byte{frames.AnswerWithBucket, frames.AnswerWithBucket, frames.Answer}, kinds)
	require.Greater(t, kinds[0], byte(frames.LastVoting), "they shun whoever sends a lower frame that they do not know")
}

func TestAColdStartWaitsForHalfOfTheBucketsAndAWhileForTheRest(t *testing.T) {
	s := keptBy(t, tenure.Signer, 3, false)
	s.answersStarting(1, 2, 3)
	s.memberAnswers(producerKey, tenure.Status{})
	s.wait(time.Minute)
	s.keepersAnswer(tenure.Read, tenure.Unread, tenure.Unread)
	s.wait(time.Minute)
	require.Len(t, s.Missing(), 2)
	require.True(t, s.State().NoWitness)

	s = keptBy(t, tenure.Signer, 2, false)
	s.answersStarting(1, 2, 3)
	s.wait(time.Minute)
	s.keepersAnswer(tenure.Read, tenure.Unread)
	s.wait(tenure.DefaultTiming.Buckets - time.Millisecond)
	require.True(t, s.State().NoWitness)
	s.wait(time.Millisecond)
	s.wait(tenure.DefaultTiming.Wary)
	s.requirePhase(tenure.Active)
}

func TestAKeeperCountsOnceBeforeItHasReadItsBucketAndOnceAfter(t *testing.T) {
	s := keptBy(t, tenure.Signer, 2, false)
	at := func(height uint64) tenure.Status {
		return tenure.Status{Tip: ledger.Anchor{Height: height, Certificate: s.certify(ledger.Signing(height, ledger.Hash{}))}}
	}
	for height, c := range []struct {
		reading tenure.Reading
		target  uint64
	}{{tenure.Unread, 2}, {tenure.Unread, 2}, {tenure.Read, 4}, {tenure.Read, 4}} {
		s.keeperAnswers(0, c.reading, at(uint64(height)+2))
		require.Equal(t, c.target, s.State().Target)
	}
}

func TestMostKeepersOutsideBucketsStandInForTheDeadIfTheSettingsSaySo(t *testing.T) {
	const outside = tenure.ReadOutside
	accepted := func(s *subject) { s.config.Record.Accepted = true }
	type scene struct {
		keepers  int
		off      bool
		readings []tenure.Reading
		change   []func(*subject)
	}
	eachCase(t, map[string]scene{
		sound:                          {keepers: 3, readings: []tenure.Reading{outside, outside}},
		"the setting is off":           {keepers: 3, off: true, readings: []tenure.Reading{outside, outside, outside}},
		"only half":                    {keepers: 4, readings: []tenure.Reading{outside, outside}},
		"the others are not outside":   {keepers: 4, readings: []tenure.Reading{outside, tenure.Read, tenure.Read, tenure.NoTail}},
		"its lost votes were accepted": {keepers: 3, readings: []tenure.Reading{outside, outside}, change: []func(*subject){accepted}},
	}, func(t *testing.T, c scene, isSound bool) {
		s := keptBy(t, tenure.Signer, c.keepers, !c.off, c.change...)
		s.keepersAnswer(c.readings...)
		s.wait(time.Minute)
		s.answersStarting(1, 2)
		s.wait(tenure.DefaultTiming.Wary - time.Millisecond)
		s.requirePhase(tenure.Wary)
		s.wait(time.Millisecond)
		require.Equal(t, isSound, s.State().Phase == tenure.Active)
	})
}

func TestStandInsExcuseNobodyFromTheBaseChain(t *testing.T) {
	s := keptBy(t, tenure.Signer, 2, true)
	s.step(tenure.Anchored{Settled: true, Unread: true})
	s.keepersAnswer(tenure.ReadOutside, tenure.ReadOutside)
	s.answersStarting(1, 2)
	s.wait(time.Minute)
	require.True(t, s.State().NeedsBase)
}

// keepersName has each keeper answer as one with a named bucket does. The name is a letter, in upper case if it has been read.
func (s *subject) keepersName(buckets string) {
	for keeper, letter := range buckets {
		reading := tenure.Unread
		if unicode.IsUpper(letter) {
			reading = tenure.ReadOutside
		}
		for _, name := range []*ledger.Hash{{byte(unicode.ToLower(letter))}, nil} {
			answer := s.answer(1, tenure.Status{})
			answer.Starting, answer.Bucket, answer.BucketName = true, reading, name
			answer.Signature = ledger.Sign(keeperKeys[keeper], answer.Statement().Message(s.chainID))
			decoded, err := tenure.Decode(tenure.Encode(answer))
			require.NoError(s.t, err)
			s.hear(ledger.KeyOf(keeperKeys[keeper]), decoded)
		}
	}
}

func TestAColdStartCountsASharedBucketOnce(t *testing.T) {
	for _, c := range []struct {
		keepers         int
		buckets         string // the keepers beyond these are dead
		standIn, goesOn bool
	}{
		{3, "aaB", false, true}, {3, "abC", false, false}, {4, "AAbc", false, false}, {4, "AAAb", false, true}, {4, "AaBc", false, true},
		{3, "AA", true, false}, {3, "AB", true, true}, {4, "AAB", true, true}, {4, "AAA", true, false}, {3, "AAb", true, false},
	} {
		s := keptBy(t, tenure.Signer, c.keepers, c.standIn)
		if s.answersStarting(1, 2); !c.standIn {
			s.answersStarting(3)
		}
		s.keepersName(c.buckets)
		s.wait(time.Minute)
		s.wait(time.Minute)
		require.Equal(t, c.goesOn, s.State().Phase == tenure.Active, "%+v", c)
	}
}

func TestAKeeperStandsInOnceItsBucketIsOutsideWhateverItSaidBefore(t *testing.T) {
	for _, before := range []tenure.Reading{tenure.NoTail, tenure.Unread, tenure.Read} {
		s := keptBy(t, tenure.Signer, 3, true)
		s.answersStarting(1, 2)
		s.keepersAnswer(tenure.ReadOutside, before)
		s.wait(time.Minute)
		s.requirePhase(tenure.Wary)
		s.keepersAnswer(tenure.ReadOutside, tenure.ReadOutside)
		s.wait(tenure.DefaultTiming.Wary)
		s.requirePhase(tenure.Active)
	}
}
