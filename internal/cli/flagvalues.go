package cli

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// flagLike matches a word that is written as a flag is, whether or not the command has that flag.
var flagLike = regexp.MustCompile(`^(?:--(?:[a-zA-Z][\w-]*)?|-[a-zA-Z])(?:=|$)`)

// refuseMissingValues fails at a flag whose value is a script's variable that is not set. In quotes that leaves the flag empty, and
// --order "" would pay in place of writing a draft. With no quotes the flag takes the next one, and --ref --dry-run would pay.
// Only the words as they were typed tell that from --ref=--dry-run. Only a memo may be empty.
func refuseMissingValues(flags *pflag.FlagSet, words []string) error {
	for i := 0; i < len(words) && words[i] != "--"; i++ {
		name, value, isJoined := strings.Cut(words[i], "=")
		flag := flagNamed(flags, name)
		if flag == nil || flag.NoOptDefVal != "" {
			continue
		}
		if !isJoined && i+1 < len(words) {
			if value = words[i+1]; flagLike.MatchString(value) {
				return fmt.Errorf("%s has no value before %.80s; give it one, or leave it out. If that is its value, join the two with =", name, value)
			}
		}
		if strings.TrimSpace(value) == "" && flag.Name != "memo" {
			return fmt.Errorf("%s is empty; give it a value, or leave it out", name)
		}
	}
	return nil
}

// settingFlags say how to reach the network and how long to wait. A script may override its own default for one, and no input is lost.
var settingFlags = []string{"dir", "gateways", "genesis", "timeout"}

// refuseRepeats fails at a flag of one value that is given two, since the command would drop the first without a word:
// `send --csv a.csv --csv b.csv` would pay only b.csv.
func refuseRepeats(flags *pflag.FlagSet, words []string) error {
	given := map[string]string{}
	for i := 0; i < len(words) && words[i] != "--"; i++ {
		name, value, isJoined := strings.Cut(words[i], "=")
		flag := flagNamed(flags, name)
		if flag == nil && len(name) > 2 && name[0] == '-' && name[1] != '-' { // as in -ofile
			flag, value, isJoined = flags.ShorthandLookup(name[1:2]), words[i][2:], true
		}
		if flag == nil {
			continue
		} else if !isJoined && flag.NoOptDefVal != "" {
			value = flag.NoOptDefVal
		} else if !isJoined && i+1 < len(words) {
			i++
			value = words[i]
		}
		_, takesMany := flag.Value.(pflag.SliceValue)
		if first, isGiven := given[flag.Name]; isGiven && first != value && !takesMany && !strings.HasPrefix(flag.Value.Type(), "stringTo") && !slices.Contains(settingFlags, flag.Name) {
			return fmt.Errorf("--%s is given twice, as %.80q and %.80q, and it takes one value; give one, or run the command once for each", flag.Name, first, value)
		}
		given[flag.Name] = value
	}
	return nil
}

func flagNamed(flags *pflag.FlagSet, word string) *pflag.Flag {
	if name, isLong := strings.CutPrefix(word, "--"); isLong {
		return flags.Lookup(name)
	} else if len(word) == 2 && word[0] == '-' {
		return flags.ShorthandLookup(word[1:])
	}
	return nil
}
