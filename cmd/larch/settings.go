package main

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"github.com/alecthomas/kong"
)

// maxTypos is by how many letters a variable's name may differ from a setting's, and be taken for a misspelling of it.
const maxTypos = 2

// foreignVariable matches the NAME=value pairs that begin with LARCH_ and are meant for other programs. Kubernetes sets
// the first two kinds for every service whose name begins with "larch", and the examples read the third.
var foreignVariable = regexp.MustCompile(`^\w+_SERVICE_(HOST|PORT\w*)=|^\w+_PORT(=\w+://|_\d+_(TCP|UDP))|^LARCH_CA_FILE=`)

// warnings are for the person who runs a verb.
type warnings []string

// ownLog is a verb that puts the warnings in its log. Any other has them printed for it.
type ownLog interface{ logLater(warnings) }

// checkEnvironment finds the LARCH_ variables that no verb reads. One environment may serve several verbs, so another
// verb's setting is not remarked on, unless its name begins that of a setting which the chosen verb lacks.
//
// A misspelling of a setting that the chosen verb then lacks is an error, since the verb would otherwise go on with a
// default, such as another cluster's address. Any other unknown variable may be the user's own, and gets a warning.
func checkEnvironment(chosen *kong.Context, environment []string) (warnings, error) {
	known, lacking := knownSettings(chosen.Model), lackingSettings(chosen, environment)
	var found warnings
	for _, pair := range environment {
		name, _, _ := strings.Cut(pair, "=")
		if !strings.HasPrefix(name, "LARCH_") || foreignVariable.MatchString(pair) || isRead(chosen, name) {
			continue
		}
		if slices.Contains(known, name) {
			for _, meant := range known {
				if lacking[meant] && strings.HasPrefix(meant, name+"_") {
					found = append(found, fmt.Sprintf("ignoring %s, which is for another verb: did you mean %s?", name, meant))
				}
			}
			continue
		}
		switch meant := nearestSetting(name, known); {
		case meant == "":
			found = append(found, fmt.Sprintf("ignoring %s, which is no setting; --help shows each flag's variable", name))
		case lacking[meant]:
			return nil, fmt.Errorf("%s is no setting: did you mean %s? Rename it, or unset it", name, meant)
		default:
			found = append(found, fmt.Sprintf("ignoring %s, which is no setting: did you mean %s?", name, meant))
		}
	}
	return found, nil
}

// isRead reports whether the chosen verb reads a variable.
func isRead(chosen *kong.Context, name string) bool {
	return slices.ContainsFunc(chosen.Flags(), func(flag *kong.Flag) bool { return slices.Contains(flag.Envs, name) })
}

// knownSettings returns the variables of all verbs, in order.
func knownSettings(app *kong.Application) []string {
	names := map[string]bool{}
	_ = kong.Visit(app, func(node kong.Visitable, next kong.Next) error { // it fails only if the visitor does
		if flag, ok := node.(*kong.Flag); ok {
			for _, name := range flag.Envs {
				names[name] = true
			}
		}
		return next(nil)
	})
	return slices.Sorted(maps.Keys(names))
}

// lackingSettings returns the variables of the chosen verb's flags that have been given in neither way.
func lackingSettings(chosen *kong.Context, environment []string) map[string]bool {
	lacking := map[string]bool{}
	for _, flag := range chosen.Flags() {
		onCommandLine := slices.ContainsFunc(chosen.Path, func(step *kong.Path) bool { return step.Flag == flag })
		for _, name := range flag.Envs {
			lacking[name] = !onCommandLine
		}
	}
	for _, pair := range environment {
		name, _, _ := strings.Cut(pair, "=")
		delete(lacking, name)
	}
	return lacking
}

// nearestSetting returns the setting of which name is a misspelling, or "" if there is none.
func nearestSetting(name string, known []string) (nearest string) {
	fewest := maxTypos + 1
	for _, setting := range known {
		typos := levenshtein.ComputeDistance(strings.ToUpper(name), setting)
		// Any two short words are alike by that measure, as BIN and DIR are.
		mostlyRight := 2*typos < len(strings.TrimPrefix(setting, "LARCH_"))
		if typos < fewest && mostlyRight {
			nearest, fewest = setting, typos
		}
	}
	return nearest
}
