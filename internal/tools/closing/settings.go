package closing

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// KeptSettings returns what a new network keeps of these: all but what names the old nodes, or was chosen for their number.
// The supplies are left to the rows, and the pace is spelt out, since the old genesis is not at hand there.
func KeptSettings(s *ledger.Settings, genesis *ledger.Genesis) *ledger.Settings {
	a := s.Additions()
	a.NonKeepers, a.Rates, a.Copies, a.Simulator = nil, nil, 0, ledger.Key{}
	a.Joining, a.NoticeID, a.Earlier = nil, ledger.Hash{}, ledger.EarlierChain{}
	a.Pace = ledger.Pace{IntervalMillis: uint32(s.BlockInterval(genesis).Milliseconds()), SlackMillis: uint32(s.Slack().Milliseconds())}
	for number := range a.Currencies {
		a.Currencies[number].Supply = 0
	}
	kept := *s
	kept.Standing, kept.Gateways, kept.RuleVersion, kept.More = nil, nil, ledger.NewestRuleVersion, a.More()
	return &kept
}

// keptSettings also leaves out the followers that are old nodes, whose machines may be lost or stolen.
func (b Books) keptSettings() *ledger.Settings {
	kept := KeptSettings(b.Settings, b.Genesis)
	if kept.Private() {
		kept.DropFollowers(append(ledger.MemberKeys(b.Signers, b.Settings), b.Settings.Additions().Joining...))
	}
	return kept
}

// The settings follow their hash, in words that are too short to be taken for an address, and lines that fit a spreadsheet's cell.
const (
	settingsLabel           = "# Settings:"
	wordBytes, wordsPerLine = 16, 16
)

var settingsNote = regexp.MustCompile(`(?m)^` + settingsLabel + `([0-9a-f ]*).*\n?`)

func noteOfSettings(s *ledger.Settings) string {
	var text strings.Builder
	hash := s.Hash()
	for line := range slices.Chunk(slices.Concat(hash[:], codec.Encode(s)), wordBytes*wordsPerLine) {
		text.WriteString(settingsLabel)
		for word := range slices.Chunk(line, wordBytes) {
			fmt.Fprintf(&text, " %x", word)
		}
		text.WriteString("\n")
	}
	if s.Private() {
		text.WriteString("# The network was private. Keep this file among its members.\n")
	}
	return text.String()
}

// SettingsOf returns the settings that the head of a file hands on to a new network, or nil if it has none.
func SettingsOf(head []byte) (*ledger.Settings, error) {
	var digits []byte
	for _, note := range settingsNote.FindAllSubmatch(head, -1) {
		digits = append(digits, bytes.ReplaceAll(note[1], []byte(" "), nil)...)
	}
	if digits == nil {
		return nil, nil
	}
	const hashBytes = len(ledger.Hash{})
	if data, err := hex.AppendDecode(nil, digits); err == nil && len(data) > hashBytes {
		if s, err := ledger.ParseSettings(data[hashBytes:], ledger.Hash(data)); err == nil {
			return s, nil
		}
	}
	return nil, errors.New("the notes of the settings at its top have been changed or cut; get a whole copy")
}
