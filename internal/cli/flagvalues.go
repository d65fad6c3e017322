package cli

import (
	"fmt"
	"regexp"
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

func flagNamed(flags *pflag.FlagSet, word string) *pflag.Flag {
	if name, isLong := strings.CutPrefix(word, "--"); isLong {
		return flags.Lookup(name)
	} else if len(word) == 2 && word[0] == '-' {
		return flags.ShorthandLookup(word[1:])
	}
	return nil
}
