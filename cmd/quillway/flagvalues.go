package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// refuseEmptyFlags fails at a flag that is given with no value, as by a script whose variable is not set. To take it as left out
// would drop the guard that it stands for: --order "" would pay in place of writing a draft. Only a memo may be empty.
func refuseEmptyFlags(cmd *cobra.Command, _ []string) (err error) {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			values = list.GetSlice()
		}
		isEmpty := len(values) == 0 || slices.ContainsFunc(values, func(value string) bool { return strings.TrimSpace(value) == "" })
		if isEmpty && flag.Name != "memo" {
			err = fmt.Errorf("--%s is empty; give it a value, or leave it out", flag.Name)
		}
	})
	return err
}

// flagLike matches a word that is written as a flag is, whether or not the command has that flag.
var flagLike = regexp.MustCompile(`^(?:--(?:[a-zA-Z][\w-]*)?|-[a-zA-Z])(?:=|$)`)

// refuseSwallowedFlags fails at a flag that has taken the next flag for its value, as it does if a script's variable is not set
// and has no quotes: --ref $MONTH --dry-run would pay. Only the words as they were typed tell that from --ref=--dry-run.
func refuseSwallowedFlags(flags *pflag.FlagSet, words []string) error {
	for i := 0; i+1 < len(words) && words[i] != "--"; i++ {
		flag, next := flagNamed(flags, words[i]), words[i+1]
		if flag == nil || flag.NoOptDefVal != "" {
			continue
		}
		if flagLike.MatchString(next) {
			return fmt.Errorf("%s has no value before %.80s; give it one, or leave it out. If that is its value, join the two with =", words[i], next)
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
