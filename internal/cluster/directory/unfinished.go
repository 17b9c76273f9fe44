package directory

import (
	"slices"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
)

// This file records that a recovery is unfinished. The ranges serve as soon as its plan is carried out, but it is the
// operator's command that then mends the carts. If that is interrupted, only this record says so.

const unfinishedName = "unfinished-recovery"

// WithUnfinishedRecovery returns the records of a directory that goes on from c, and whose ranges may have lost writes.
// It changes nothing before formats.V11, which adds that record.
func (c *Cache) WithUnfinishedRecovery(records []command.Record) []command.Record {
	if c.Formats().Active < formats.V11 {
		return records
	}
	records = slices.DeleteFunc(records, func(rec command.Record) bool { return rec.Name == unfinishedName })
	return append(records, command.Record{Name: unfinishedName, Epoch: c.Record(unfinishedName).Epoch + 1, Value: "yes"})
}

// RecoveryIsUnfinished reports whether writes may have been lost since the carts were last mended.
func (c *Cache) RecoveryIsUnfinished() bool { return c.Record(unfinishedName).Value != "" }

// FinishRecovery records that the carts have been mended in this lineage.
func (d *Directory) FinishRecovery(done func(error)) {
	d.Update(unfinishedName, func(string) (string, error) { return "", nil }, done)
}
