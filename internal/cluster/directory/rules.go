package directory

import (
	"errors"
	"fmt"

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
	// Only SetRules writes the record. No answer depends on rules, so an unreadable record counts as none.
	f.Rules, _ = keyrules.Decode(rec.Value)
	f.RulesVersion = rec.Epoch
}

// CheckRuleChange says why the fleet's nodes could not meet the homes and the survival that next asks for, in words for
// an operator. next is the fleet's rules after the one with this prefix has been set or removed.
func (f *Fleet) CheckRuleChange(next keyrules.Set, prefix string) error {
	if r, _ := next.Find(prefix); !r.Placement.IsZero() {
		return errors.New("--home and --survive need regions, and no node has one")
	}
	return nil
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
