package decision

import (
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	goals = map[string]Goal{"read": Read, "fetch": Fetch, "search": Search, "absent": ProveAbsent, "try": Try, "pay": Pay}
	kinds = map[string]Kind{
		"good": Good, "old": Old, "outdated": Outdated, "absent": Absent, "refused": Refused, "hole": Hole,
		"busy": Busy, "slow": Slow, "failed": Failed, "early": Early, "fatal": Fatal,
	}
	actions = map[Action]string{AskNext: "next", AskAgain: "again", Pause: "pause", Accept: "accept", Fail: "fail"}
)

func TestEveryScriptedCase(t *testing.T) {
	script, err := os.ReadFile("testdata/cases.txt")
	require.NoError(t, err)
	cases := slices.DeleteFunc(strings.Split(string(script), "\n"), func(line string) bool { return line == "" || line[0] == '#' })
	require.NotEmpty(t, cases)
	for _, line := range cases {
		head, rest, _ := strings.Cut(line, ": ")
		replies, want, _ := strings.Cut(rest, " => ")
		names := strings.Fields(head)
		if head == "any" {
			names = slices.Collect(maps.Keys(goals))
		}
		for _, name := range names {
			require.Contains(t, goals, name)
			action, place := Next(goals[name], parseRound(t, replies))
			got := actions[action]
			if action == Accept || action == Fail {
				got += " " + strconv.Itoa(place)
			}
			require.Equal(t, want, got, "%s, in %q", name, line)
		}
	}
}

func parseRound(t *testing.T, text string) (round Round) {
	text, round.Overdue = strings.CutSuffix(text, " overdue")
	for word := range strings.FieldsSeq(text) {
		if round.Gateways++; word != "-" {
			kind, digits, _ := strings.Cut(word, "@")
			require.Contains(t, kinds, kind)
			height, _ := strconv.ParseUint(digits, 10, 64) // with none it is 0
			round.Replies = append(round.Replies, Reply{kinds[kind], height})
		}
	}
	return round
}
