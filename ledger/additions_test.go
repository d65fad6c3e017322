package ledger_test

import (
	"encoding/hex"
	"reflect"
	"strings"
	"testing"
	"testing/quick"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func listingGateways(version uint32, count byte) *ledger.Settings {
	s := ledgertest.Settings()
	s.RuleVersion = version
	for i := range count {
		s.Gateways = append(s.Gateways, ledger.Member{Key: ledger.Key{1 + i}})
	}
	return s
}

// The TypeScript client's test reads the same bytes.
func TestTheAdditionsHaveTheBytesThatTheFormatsGive(t *testing.T) {
	s := listingGateways(2, 3)
	require.Equal(t, s.Gateways, s.Keepers(), "with nothing more said, every listed gateway is a keeper")
	s.SetSimulator(ledger.Key{9})
	s.SetKeepers([]ledger.Key{{3}, {1}})
	require.Equal(t, "0100000001"+ledger.Key{2}.String()+"02"+ledger.Key{9}.String(), hex.EncodeToString(s.More))
	require.NoError(t, s.Validate())
	require.Equal(t, []ledger.Key{{1}, {3}}, s.Keepers().Keys())
	require.Empty(t, listingGateways(1, 3).Keepers())
}

// Every field is filled at random, so one that is added to the struct and not to its layout fails here.
func TestEveryAdditionSurvivesItsEncoding(t *testing.T) {
	require.NoError(t, quick.Check(func(a ledger.Additions) bool {
		if len(a.Openers) == 0 {
			a.Openers = nil
		}
		if len(a.Privacy.Followers) == 0 {
			a.Privacy.Followers = nil
		}
		if len(a.NonKeepers) == 0 {
			a.NonKeepers = nil
		}
		if len(a.Joining) == 0 {
			a.Joining = nil
		}
		if len(a.Rates) == 0 {
			a.Rates = nil
		}
		if len(a.Currencies) == 0 {
			a.Currencies = nil
		}
		for i, c := range a.Currencies {
			a.Currencies[i].Code = c.Code[:min(len(c.Code), 12)]
		}
		return reflect.DeepEqual(a, (&ledger.Settings{More: a.More()}).Additions())
	}, nil))
}

func TestSettingsNameAtLeastTwoKeepersOrNone(t *testing.T) {
	s := listingGateways(2, 3)
	for count, valid := range []bool{true, false, true, true} {
		s.SetKeepers(s.Gateways[:count].Keys())
		require.Equal(t, valid, s.Validate() == nil, "%d keepers", count)
	}
	require.ErrorContains(t, listingGateways(2, 1).Validate(), "the only keeper")
	require.NoError(t, listingGateways(1, 1).Validate())
}

func TestAdditionsHaveOneEncodingUnlessTheirVersionIsUnknown(t *testing.T) {
	keys := strings.NewReplacer("A", ledger.Key{1}.String(), "B", ledger.Key{2}.String(), "X", ledger.Key{9}.String(), "Z", ledger.Key{}.String())
	for name, text := range map[string]string{
		"an unknown tag": "ffA", "the tag 0": "00", "cut short": "0201", "tags that fall": "02X0100000001A", "a tag twice": "02X02X",
		"a zero key": "02Z", "an empty list": "0100000000", "an unlisted gateway": "0100000001X", "a gateway twice": "0100000002AA",
		"another order": "0100000002BA",
	} {
		s := listingGateways(2, 4)
		require.NoError(t, s.More.UnmarshalText([]byte(keys.Replace(text))))
		require.Error(t, s.Validate(), name)
		s.RuleVersion = ledger.NewestRuleVersion + 1
		require.NoError(t, s.Validate(), name)
	}
}

func TestNoSetterHidesAdditionsThatCannotBeRead(t *testing.T) {
	for name, set := range map[string]func(*ledger.Settings){
		"keepers":    func(s *ledger.Settings) { s.SetKeepers(nil) },
		"simulator":  func(s *ledger.Settings) { s.SetSimulator(ledger.Key{1}) },
		"rates":      func(s *ledger.Settings) { s.SetRates() },
		"pace":       func(s *ledger.Settings) { s.SetPace(ledger.Pace{}) },
		"currencies": func(s *ledger.Settings) { s.SetCurrencies(ledger.Currencies{{Code: "USD"}}) },
	} {
		settings := ledgertest.Settings()
		settings.RuleVersion = 2
		settings.SetCurrencies(ledger.Currencies{{Code: "TALLYPORTPESO"}})
		set(settings)
		require.ErrorContains(t, settings.Validate(), "more does not hold settings", name)
	}
}
