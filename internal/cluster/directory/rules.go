package directory

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyrules"
)

// rulesName is that of the record which holds all of the cluster's rules. There is none until an operator sets one.
// Every node keeps it on disk, and larch recover carries it over, like all records but those of user ranges.
const rulesName = "rules"

var (
	// ErrRulesChanged refuses a change of the rules that another has overtaken.
	ErrRulesChanged = errors.New("the rules have just been changed by somebody else; see larch rule list")
	// ErrRulesNeedUpgrade refuses a rule in a cluster that may still have nodes which would not follow it.
	ErrRulesNeedUpgrade = fmt.Errorf("rules need format %v: start every node with this build, "+
		"and run larch upgrade finalize", formats.V11)
)

// takeRules goes on without rules if their record cannot be read. No answer depends on rules, and without them every
// range has the strictest demand. RulesErr keeps that from going unnoticed.
func (f *Fleet) takeRules(rec command.Record) {
	f.RulesVersion, f.EncodedRules = rec.Epoch, rec.Value
	if f.Rules, f.RulesErr = keyrules.Decode(rec.Value); f.RulesErr != nil {
		f.RulesErr = fmt.Errorf("the cluster's rules cannot be read, so no range follows them (%w)", f.RulesErr)
	}
}

// InheritRules returns the fleet's rules with those of a backup, and a sentence for each that it could not take whole.
// The fleet's own rule for a prefix stays. A rule whose regions the fleet cannot give still keeps its keys together.
func (f *Fleet) InheritRules(others keyrules.Set) (_ keyrules.Set, notes []string) {
	inherited := *f
	take := func(r keyrules.Rule) error {
		next, err := inherited.Rules.With(r)
		err = cmp.Or(err, inherited.CheckRuleChange(next, r.Prefix))
		if err != nil && !errors.Is(err, ErrSurvivesLess) {
			return err
		}
		inherited.Rules = next
		return nil
	}
	// A rule may be valid only beside another, so those that are refused are tried again while any other is taken.
	left := slices.DeleteFunc(slices.Clone(others.Rules()), func(r keyrules.Rule) bool {
		_, hasOwn := f.Rules.Find(r.Prefix)
		return hasOwn
	})
	for tried := len(left) + 1; len(left) < tried; {
		tried = len(left)
		left = slices.DeleteFunc(left, func(r keyrules.Rule) bool { return take(r) == nil })
	}
	for _, r := range left {
		if err := take(r); err != nil {
			lost := "is left out"
			if r.Together && take(keyrules.Rule{Prefix: r.Prefix, Together: true}) == nil {
				lost = "keeps only --together"
			}
			notes = append(notes, fmt.Sprintf("The backup's rule for %q %s: %v.", r.Prefix, lost, err))
		}
	}
	return inherited.Rules, notes
}

// WithRules returns the records of a directory that goes on from c, with other rules if its format has any.
func (c *Cache) WithRules(records []command.Record, rules keyrules.Set) []command.Record {
	old := c.Record(rulesName)
	if c.Formats().Active < formats.V11 || rules.Encode() == old.Value {
		return records
	}
	records = slices.DeleteFunc(records, func(rec command.Record) bool { return rec.Name == rulesName })
	return append(records, command.Record{Name: rulesName, Epoch: old.Epoch + 1, Value: rules.Encode()})
}

// CatchUpOnRules is a CatchUp that reads the rules from the directory range itself.
func (d *Directory) CatchUpOnRules(done func(error)) { d.catchUp(rulesName, done) }

// SetRules replaces a version of the rules. It is safe to repeat.
func (d *Directory) SetRules(version int64, rules keyrules.Set, done func(error)) {
	if d.Formats().Active < formats.V11 {
		done(ErrRulesNeedUpgrade)
		return
	}
	d.writer.publish(command.Record{Name: rulesName, Epoch: version + 1, Value: rules.Encode()}, func(err error) {
		if errors.Is(err, ErrConflict) {
			err = ErrRulesChanged
		}
		done(err)
	})
}
