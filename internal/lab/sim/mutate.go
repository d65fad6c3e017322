package sim

import (
	"slices"

	"github.com/tallyport/quillway/ledger"
)

const (
	maxRules = 16

	// anybody covers the honest members of any arena.
	anybody group = 1<<(attackSigners+2+ledger.MaxStanding) - 1
)

// mutate makes one small change.
func (s *Strategy) mutate(d dice) {
	c, i := channel(d.IntN(int(mineNow))), d.IntN(max(len(s.Rules), 1))
	switch choice := d.IntN(100); {
	case choice < 2:
		s.SinglesOut = !s.SinglesOut
	case choice < 12:
		s.Audiences[c] = pick(d, 0, 0, anybody, s.drawAudience(d))
	case choice < 18:
		s.HoldBack = pick(d, nudge(d, s.HoldBack), drawWait(d), 1_000_000)
	case choice < 21:
		s.Postdate = pick(d, nudge(d, s.Postdate), drawWait(d), 0, -1_000_000)
	case choice < 31:
		// What was said at once is now said at a chosen time.
		r := s.drawRule(d)
		r.Say, r.To, r.Keep = c, anybody, false
		s.Rules = append(s.Rules, r)
		delete(s.Audiences, c)
	case choice < 45 || len(s.Rules) == 0:
		s.Rules = slices.Insert(s.Rules, d.IntN(len(s.Rules)+1), s.drawRule(d))
	case choice < 52:
		s.Rules = slices.Delete(s.Rules, i, i+1)
	case choice < 60:
		// The same move again, for others, at another time or in another case.
		twin := s.Rules[i]
		twin.To = pick(d, twin.To, anybody&^twin.To)
		s.vary(d, &twin)
		s.Rules = slices.Insert(s.Rules, i+1, twin)
	case choice < 78:
		s.Rules[i].After = nudge(d, s.Rules[i].After)
	default:
		s.vary(d, &s.Rules[i])
	}
	for len(s.Rules) > maxRules {
		i := d.IntN(len(s.Rules))
		s.Rules = slices.Delete(s.Rules, i, i+1)
	}
}

// vary draws one part of a rule afresh.
func (s *Strategy) vary(d dice, r *rule) {
	switch other := s.drawRule(d); d.IntN(10) {
	case 0:
		r.On = other.On
	case 1:
		r.On, r.After = other.On, other.After
	case 2:
		r.After = other.After
	case 3:
		r.If = condition(d.IntN(int(conditions)))
	case 4:
		r.From = pick(d, 0, nudge(d, r.From), millis(d.IntN(60_000)))
	case 5:
		r.Say = other.Say
	case 6:
		r.To = other.To
	case 7:
		r.To ^= 1 << d.IntN(attackSigners+2)
	case 8:
		r.Among, r.Keep = other.Among, other.Keep
	default:
		r.Amount = nudge(d, r.Amount)
	}
}

func (s *Strategy) drawRule(d dice) rule {
	r := rule{On: cue(d.IntN(int(cues))), After: drawWait(d), Say: channel(d.IntN(int(channels))), To: s.drawAudience(d), Keep: d.chance(25)}
	if d.chance(35) {
		r.If = condition(d.IntN(int(conditions)))
	}
	if d.chance(20) {
		r.Among = mood(d.IntN(int(moods)))
	}
	if r.On == onStart {
		r.After = millis(d.IntN(60_000))
	}
	if r.Say >= sayHoldBack {
		r.Amount = pick(d, drawWait(d), 1_000_000)
	}
	return r
}

func (s *Strategy) drawAudience(d dice) group {
	one, known := group(1)<<d.IntN(attackSigners+2), d.some()
	if len(s.Rules) > 0 {
		known = pick(d, s.Rules...).To
	}
	return anybody & pick(d, everyone, everyone, 0, one, ^one, d.some(), known, ^known)
}

func drawWait(d dice) millis {
	return millis(pick(d, 0, d.IntN(1000), d.IntN(4500), d.IntN(4500), d.IntN(10_000)))
}

func nudge(d dice, m millis) millis {
	step := 1600 >> d.IntN(7)
	return max(m+millis(d.IntN(2*step+1)-step), 0)
}
