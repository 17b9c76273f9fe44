package main

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/larchkv/larch/internal/base/ticks"
)

func TestEveryFlagHasHelpAndAVariable(t *testing.T) {
	withoutVariable := []string{
		"help", "yes", "moved", "excuse", "cancel", "restored", "new-cluster", "clones",
		"empty-lost-keys", "silence", "mend-carts", "keep", "keep-tokens", "wiped", "together", "home", "survive",
		"survive-less",
	}
	_ = kong.Visit(newParser().Model, func(node kong.Visitable, next kong.Next) error {
		if flag, ok := node.(*kong.Flag); ok {
			if flag.Help == "" {
				t.Errorf("--%s has no help", flag.Name)
			}
			if has := len(flag.Envs) == 1 && strings.HasPrefix(flag.Envs[0], "LARCH_"); has == slices.Contains(withoutVariable, flag.Name) {
				t.Errorf("--%s is read from the variables %v", flag.Name, flag.Envs)
			}
		}
		return next(nil)
	})
}

func TestNegativeNumbersAreArguments(t *testing.T) {
	for given, want := range map[string]string{
		"stock add k 3 id --json":              "stock add k 3 id --json",
		"stock add k -3 id":                    "stock add -- k -3 id",
		"stock adjust t a 3 b -3 --json":       "stock adjust --json -- t a 3 b -3",
		"stock add k -3 --addr a:1 id --json":  "stock add --addr a:1 --json -- k -3 id",
		"stock add --json k -3 --timeout=1s":   "stock add --json --timeout=1s -- k -3",
		"stock set k 3 --if-eq -1":             "stock set k 3 --if-eq -1",
		"put --addr a:1 -- --strange-key -100": "put --addr a:1 -- --strange-key -100",
	} {
		parser := newParser()
		args := allowNegatives(parser.Model, strings.Fields(given))
		if got := strings.Join(args, " "); got != want {
			t.Errorf("%q became %q, not %q", given, got, want)
		}
		if _, err := parser.Parse(args); err != nil {
			t.Errorf("%q: %v", given, err)
		}
	}
}

func TestNumbersAreDecimal(t *testing.T) {
	// The last argument's value; "" if it is refused.
	for given, want := range map[string]string{
		"stock set k 0100":                "100",
		"stock add k -012":                "-12",
		"stock set k 1 --if-eq 019":       "19",
		"stock set k 0x10":                "",
		"stock set k 1_0":                 "",
		"stock set k 9223372036854775808": "",
		"recover --range=-1":              "",
	} {
		parser, got := newParser(), ""
		if chosen, err := parser.Parse(allowNegatives(parser.Model, strings.Fields(given))); err == nil {
			for _, step := range chosen.Path {
				if step.Flag != nil {
					got = fmt.Sprint(reflect.Indirect(step.Flag.Target))
				} else if step.Positional != nil {
					got = fmt.Sprint(step.Positional.Target)
				}
			}
		}
		if got != want {
			t.Errorf("%q gave %q, not %q", given, got, want)
		}
	}
}

func TestEveryDurationMayBeInDays(t *testing.T) {
	// The flag's value; "" if it is refused.
	for given, want := range map[string]string{
		"cart reserve c 1 k 1 --ttl 90d":  "2160h0m0s",
		"stock extend k h --ttl=7d":       "168h0m0s",
		"stock extend k h --ttl 1h30m":    "1h30m0s",
		"dev --dir d --id-window 2d":      "48h0m0s",
		"status --wait 0":                 "0s",
		"cart extend c --ttl 900000":      "",
		"cart extend c --ttl 1.5d":        "",
		"cart extend c --ttl 9999999999d": "",
	} {
		got := ""
		if chosen, err := newParser().Parse(strings.Fields(given)); err == nil {
			for _, step := range chosen.Path {
				if step.Flag != nil {
					got = fmt.Sprint(step.Flag.Target)
				}
			}
		}
		if got != want {
			t.Errorf("%q gave %q, not %q", given, got, want)
		}
	}
}

func TestCompletion(t *testing.T) {
	for line, want := range map[string]string{
		"sta":                     "start status",
		"stock re":                "reserve release",
		"start --data d --ins":    "--insecure",
		"start --data ":           "",
		"start --tu":              "",
		"bench --json --via redi": "redis redis-streamed redis-unpipelined",
		"completion ":             "bash zsh fish",
	} {
		if got := strings.Join(complete(newParser().Model.Node, strings.Split(line, " ")), " "); got != want {
			t.Errorf("%q is completed by %q, not %q", line, got, want)
		}
	}
}

func TestAnIDWindowThatWouldOverflowIsRefused(t *testing.T) {
	flags := policyFlags{IDWindow: math.MaxInt64, SplitSize: 1, ReplaceAfter: 1}
	if err := flags.validate(); err == nil || !strings.Contains(err.Error(), "--id-window") {
		t.Errorf("the longest duration: %v", err)
	}
	flags.IDWindow = ticks.MaxWindow
	if err := flags.validate(); err != nil {
		t.Error(err)
	}
}

func TestAnEmptyWordChoosesNoImportAndNoTime(t *testing.T) {
	for _, given := range []string{
		"undo", "undo --id", "undo --backup", "import f --id", "import f --key", "import f --count", "restore b --to",
	} {
		if _, err := newParser().Parse(append(strings.Fields(given), "")); err == nil {
			t.Errorf("larch %s '' is taken", given)
		}
	}
	if _, err := newParser().Parse([]string{"undo"}); err != nil {
		t.Error(err)
	}
}

func TestAFlagsValueIsNotTakenForAnID(t *testing.T) {
	for given, isSound := range map[string]bool{
		"stock add k -1 --force true": false, "stock add k 1 --force False": false, "stock set k 1 --json yes": false,
		"stock add k -1 --force 1": false, "stock add k -1 --force --force true": false, "stock add k --force 1": true,
		"stock add k 1 --force=true": true, "stock add k 1 --force sale7": true, "stock add k 1 true --force": true,
	} {
		if _, err := parse(newParser(), strings.Fields(given)); (err == nil) != isSound {
			t.Errorf("larch %s: %v", given, err)
		}
	}
}
