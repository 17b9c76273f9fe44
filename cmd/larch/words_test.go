package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

// complaintAbout parses a command line and returns the error as text. Two apostrophes stand for an empty
// word, and an underscore for a space.
func complaintAbout(line string) string {
	args := strings.Fields(line)
	for i := range args {
		args[i] = strings.NewReplacer("''", "", "_", " ").Replace(args[i])
	}
	_, err := parse(newParser(), args)
	return fmt.Sprint(err)
}

func TestNoFlagOfAnyVerbTakesAnEmptyWordUnlessItHasAMeaning(t *testing.T) {
	meaningful := []string{"export --start", "export --end", "put --if-eq", "stock holds --after"}
	parser := newParser()
	for _, verb := range parser.Model.Leaves(false) {
		for _, flag := range verb.Flags {
			line := verb.Path() + " --" + flag.Name
			traced, _ := kong.Trace(parser, strings.Fields(line+"="))
			isTaken := traced.Error == nil && commandLine{}.AfterApply(traced) == nil
			if isTaken != slices.Contains(meaningful, line) {
				t.Errorf("larch %s= is taken: %v", line, isTaken)
			}
		}
	}
}

func TestNoWordIsIgnored(t *testing.T) {
	const taken = "<nil>"
	for line, want := range map[string]string{
		"token create a --role write --prefix ''":      "--prefix is empty",
		"token create a --role write --prefix=a=":      taken,
		"status --cluster-id ''":                       "--cluster-id is empty",
		"start --data d --certs ''":                    "--certs is empty",
		"stock add k -3 --addr ''":                     "--addr is empty",
		"feed follow --exec _":                         "--exec is empty",
		"config get ''":                                "is empty",
		"export ''":                                    "is empty",
		"split a '' b":                                 "is empty",
		"put -- k ''":                                  taken,
		"scan '' ''":                                   taken,
		"feed follow '' ''":                            taken,
		"import f --key a --count b --key c --count d": "--key is given twice",
		"stock set k 1 --if-eq 1 --if-eq=2":            "--if-eq is given twice",
		"stock add k -1 --force --force=false":         "--force is given twice",
		"stock add k -1 --force --force":               taken,
		"status --addr a:1 --addr b:1":                 taken,
		"start --data d --zone a --zone b":             taken,
	} {
		if got := complaintAbout(line); !strings.Contains(got, want) {
			t.Errorf("larch %s gives %s, not %s", line, got, want)
		}
	}
}

func TestAnEmptyVariableDropsNoGuard(t *testing.T) {
	for _, name := range []string{"LARCH_PREFIX", "LARCH_CLUSTER_ID", "LARCH_ZONE", "LARCH_CERTS", "LARCH_TOKEN"} {
		t.Setenv(name, "")
	}
	for line, want := range map[string]string{
		"token create a --role write --cluster-id 1f":             "LARCH_PREFIX is empty",
		"token create a --role write --prefix a":                  "LARCH_CLUSTER_ID is empty",
		"token create a --role write --prefix a --cluster-id  1f": "<nil>",
		"start --data d": "<nil>",
	} {
		if got := complaintAbout(line); !strings.Contains(got, want) {
			t.Errorf("larch %s gives %s, not %s", line, got, want)
		}
	}
}
