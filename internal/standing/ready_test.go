package standing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

func TestANodeThatHasCaughtUpIsReadyOnlyIfItDoesItsShare(t *testing.T) {
	now, active := time.Now(), Condition{Phase: tenure.Active}
	for name, c := range map[string]struct {
		own  Own
		want Reason
	}{
		"a signer":                   {Own{Condition: active}, ""},
		"a gateway":                  {Own{Condition: active, View: &View{VouchedAt: now}}, ""},
		"a gateway in a stall":       {Own{Condition: active, View: &View{LevelAt: now}}, ""},
		"starting":                   {Own{}, "asking"},
		"halted":                     {Own{Condition: Condition{Phase: tenure.Active, Halted: true}}, "halted"},
		"full":                       {Own{Condition: Condition{Phase: tenure.Active, DiskFull: true}}, "disk_full"},
		"another's vote key":         {Own{Condition: active, LacksVoteKey: true}, "wrong_vote_key"},
		"lacks history":              {Own{Condition: active, LacksHistory: true}, "history_gap"},
		"cut off":                    {Own{Condition: active, View: &View{VouchedAt: now, CutOff: true}}, "cut_off"},
		"blocks pass it by":          {Own{Condition: active, View: &View{LevelAt: now, PassedBy: true}}, "not_current"},
		"its base node is down":      {Own{Condition: active, View: &View{VouchedAt: now, BaseLags: true}}, "base_lags"},
		"it has only just come back": {Own{Condition: active, Settling: true}, "settling"},
		"its base node is older":     {Own{Condition: active, View: &View{VouchedAt: now}, LacksBase: true}, "base_lags"},
	} {
		require.Equal(t, c.want, c.own.Unready(now), name)
	}
}

func TestASwitchWaitsOnlyForWhatWouldHinderANodeAfterIt(t *testing.T) {
	for _, c := range []struct {
		said                         Condition
		now, forSettings, forSigners Reason
	}{
		{Condition{Phase: tenure.Active, BaseRead: true}, Ready, Ready, Ready},
		{Condition{Phase: tenure.Active}, BaseUnread, BaseUnread, BaseUnread},
		{Condition{Phase: tenure.Active, BaseRead: true, Halted: true}, Halted, Halted, Halted},
		{Condition{Phase: tenure.Active, BaseRead: true, NeedsAccounts: true}, NeedsAccounts, NeedsAccounts, NeedsAccounts},
		{Condition{Phase: tenure.Active, BaseRead: true, VoteKey: ledger.VoteKey{1}}, WrongVoteKey, WrongVoteKey, WrongVoteKey},
		{Condition{Phase: tenure.Active, BaseRead: true, DiskFull: true}, DiskFull, Ready, DiskFull},
		{Condition{Phase: tenure.Asking, BaseRead: true, LostVotes: true}, LostVotes, LostVotes, LostVotes},
		{Condition{Phase: tenure.SittingOut, BaseRead: true, LostVotes: true}, LostVotes, Ready, Ready},
	} {
		var key ledger.VoteKey
		got := []Reason{c.said.Unfit(key), c.said.UnfitForSwitch(key, false), c.said.UnfitForSwitch(key, true)}
		require.Equal(t, []Reason{c.now, c.forSettings, c.forSigners}, got, "%+v", c.said)
	}
}
