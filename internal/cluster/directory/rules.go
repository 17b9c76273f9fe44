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

func (f *Fleet) takeRules(rec command.Record) {
	// Only this file writes the record. No answer depends on rules, so an unreadable record counts as none.
	f.Rules, _ = keyrules.Decode(rec.Value)
	f.RulesVersion = rec.Epoch
}

// InheritRules returns the fleet's rules with those of a backup, and a sentence for each that it could not take whole.
// The fleet's own rule for a prefix stays. A rule whose regions the fleet cannot give still keeps its keys together.
func (f *Fleet) InheritRules(others keyrules.Set) (_ keyrules.Set, notes []string) {
	inherited := *f
	take := func(r keyrules.Rule) error {
		next, err := inherited.Rules.With(r)
		if err = cmp.Or(err, inherited.CheckRuleChange(next, r.Prefix)); err == nil {
			inherited.Rules = next
		}
		return err
	}
	for _, r := range others.Rules() { // a prefix comes before the longer ones, which may rely on its settings
		if _, hasOwn := f.Rules.Find(r.Prefix); hasOwn {
			continue
		}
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
