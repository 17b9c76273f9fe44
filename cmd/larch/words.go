package main

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// An empty word is what a shell makes of a variable that is not set. It must not pass for leaving a flag out, which
// would drop a guard such as a token's prefix. So it is refused, unless the flag's or the argument's tag "empty" says
// that the manual gives it a meaning.
// With emptyAsWord it has one on the command line too, and with "variable" only in the flag's variable.
const emptyAsWord = "word"

// lastFlagWins is a verb that takes the last use of a repeated flag. Any other refuses the second.
type lastFlagWins interface{ lastFlagWins() }

// commandLine is the root of all verbs. It sees to it that none of them ignores a word that it was given.
type commandLine struct{}

// AfterApply is called by kong, once the verb has made its own checks.
func (commandLine) AfterApply(line *kong.Context) error {
	_, mayRepeat := verbOf(line).(lastFlagWins)
	given := map[*kong.Flag]string{}
	for i, step := range line.Path[1:] {
		before := line.Path[i].Remainder()
		words := before[:len(before)-len(step.Remainder())]
		if step.Positional != nil && slices.Contains(words, "") && step.Positional.Tag.Get("empty") != emptyAsWord {
			return emptyError(step.Positional)
		}
		flag := step.Flag
		if flag == nil {
			continue
		}
		// The flag and its value are two words, or one with an equals sign.
		use := strings.Join(words, "=")
		_, value, hasValue := strings.Cut(use, "=")
		if hasValue && isBlank(value) && flag.Tag.Get("empty") != emptyAsWord {
			return emptyError(flag.Value)
		}
		earlier, isRepeated := given[flag]
		isSameSwitch := flag.IsBool() && use == earlier
		isList := flag.Target.Kind() == reflect.Slice || flag.Target.Kind() == reflect.Map
		if isRepeated && !(mayRepeat || isList || isSameSwitch) {
			return fmt.Errorf("--%s is given twice, and takes one value: run the verb once for each", flag.Name)
		}
		given[flag] = use
	}
	for _, flag := range line.Flags() {
		if _, isOverridden := given[flag]; isOverridden || flag.Tag.Has("empty") {
			continue
		}
		for _, name := range flag.Envs {
			if value, isSet := os.LookupEnv(name); isSet && isBlank(value) {
				return fmt.Errorf("%s is empty: give it a value, or unset it", name)
			}
		}
	}
	return nil
}

func isBlank(value string) bool { return strings.TrimSpace(value) == "" }

func emptyError(v *kong.Value) error {
	if v.Required {
		return fmt.Errorf("%s is empty: give it a value", v.ShortSummary())
	}
	return fmt.Errorf("%s is empty: give it a value, or leave it out", v.ShortSummary())
}
