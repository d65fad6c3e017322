package closing

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// fill gives every field below a value something other than zero.
func fill(v reflect.Value) {
	switch {
	case v.CanUint():
		v.SetUint(1)
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString("A")
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i))
		}
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fallthrough
	default:
		fill(v.Index(0))
	}
}

func TestEverySettingIsHandedOnUnlessItIsAboutTheOldNodes(t *testing.T) {
	dropped := []string{"Standing", "Gateways", "NonKeepers", "Rates", "Copies", "Simulator", "Joining", "NoticeID", "Earlier"}
	var old ledger.Settings
	var added ledger.Additions
	fill(reflect.ValueOf(&old).Elem())
	fill(reflect.ValueOf(&added).Elem())
	old.RuleVersion, old.More = ledger.NewestRuleVersion, added.More()

	kept, err := SettingsOf([]byte(noteOfSettings(KeptSettings(&old, new(ledger.Genesis)))))
	require.NoError(t, err)
	added.Currencies[0].Supply = 0
	for _, pair := range [][2]any{{old, *kept}, {added, kept.Additions()}} {
		before, after := reflect.ValueOf(pair[0]), reflect.ValueOf(pair[1])
		for i := range before.NumField() {
			if name := before.Type().Field(i).Name; slices.Contains(dropped, name) {
				require.Empty(t, after.Field(i).Interface(), name)
			} else if name != "More" {
				require.Equal(t, before.Field(i).Interface(), after.Field(i).Interface(), name)
			}
		}
	}
}

func TestTheLargestSettingsFitTheHeadAndNoLineOfThemCanBeLostUnnoticed(t *testing.T) {
	s := &ledger.Settings{RuleVersion: ledger.NewestRuleVersion, More: make(ledger.More, 64<<10)}
	note := noteOfSettings(s)
	require.Less(t, len(note), HeadBytes-64<<10)
	saved, err := SettingsOf([]byte(strings.ReplaceAll(note, "\n", ",,\r\n"))) // as a spreadsheet saves it
	require.NoError(t, err)
	require.Equal(t, s.Hash(), saved.Hash())

	lines := strings.SplitAfter(note, "\n")
	for _, lost := range []int{0, 1, len(lines) - 2} {
		_, err := SettingsOf([]byte(strings.Join(slices.Delete(slices.Clone(lines), lost, lost+1), "")))
		require.ErrorContains(t, err, "get a whole copy")
	}
}

func TestNoOldNodeIsHandedOnAsAFollower(t *testing.T) {
	signers, key := ledgertest.NewSigners(0, 1).Set, func(name string) ledger.Key { return ledger.KeyOf(ledgertest.Key(name)) }
	old := &ledger.Settings{
		RuleVersion: ledger.NewestRuleVersion, Standing: ledger.Members{{Key: key("producer")}}, Gateways: ledger.Members{{Key: key("gateway")}},
		More: ledger.Additions{Joining: []ledger.Key{key("newcomer")}}.More(),
	}
	old.SetPrivacy(ledger.Privacy{Private: true, Followers: []ledger.Key{signers.Signers[0].Key, key("producer"), key("gateway"), key("newcomer"), key("auditor")}})
	var file bytes.Buffer
	require.NoError(t, Books{Genesis: &ledger.Genesis{Signers: signers}, Signers: signers, Settings: old, Accounts: noAccounts{}}.Write(&file))
	kept, err := SettingsOf(file.Bytes())
	require.NoError(t, err)
	require.Equal(t, ledger.Privacy{Private: true, Followers: []ledger.Key{key("auditor")}}, kept.Additions().Privacy)
}

type noAccounts struct{ Accounts }

func (noAccounts) Len() uint64 { return 0 }
