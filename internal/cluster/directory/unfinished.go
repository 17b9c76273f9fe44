package directory

import (
	"slices"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
)

// This file records that a recovery is unfinished. The ranges serve as soon as its plan is carried out, but its carts
// have then yet to be mended. Whoever leads the directory does that while the record stands; see cartaudit.Mender.

const unfinishedName, mendReportName = "unfinished-recovery", "mend-report"

// mendsItself is the record's value since format 12's release. The one before wrote another, and left the mend to its
// command. Stock may have been taken while such a record stood, so the cluster must not make lost sales unasked.
const mendsItself = "mend"

// WithUnfinishedRecovery returns the records of a directory that goes on from c, and whose ranges may have lost writes.
// It changes nothing before formats.V11, which adds that record.
func (c *Cache) WithUnfinishedRecovery(records []command.Record) []command.Record {
	if c.Formats().Active < formats.V11 {
		return records
	}
	records = slices.DeleteFunc(records, func(rec command.Record) bool {
		isOfFinishedMend := rec.Name == mendReportName && !c.RecoveryIsUnfinished()
		return rec.Name == unfinishedName || isOfFinishedMend
	})
	return append(records, command.Record{Name: unfinishedName, Epoch: c.Record(unfinishedName).Epoch + 1, Value: mendsItself})
}

// RecoveryIsUnfinished reports whether writes may have been lost since the carts were last mended.
func (c *Cache) RecoveryIsUnfinished() bool { return c.Record(unfinishedName).Value != "" }

// AwaitsMend reports whether the cluster has yet to finish such a recovery by itself.
func (c *Cache) AwaitsMend() bool { return c.Record(unfinishedName).Value == mendsItself }

// FinishRecovery records that the carts have been mended in this lineage.
func (d *Directory) FinishRecovery(done func(error)) {
	d.Update(unfinishedName, func(string) (string, error) { return "", nil }, done)
}

// MendReport returns what the last mend has found, as a cartaudit.Report encodes it.
func (c *Cache) MendReport() string { return c.Record(mendReportName).Value }

// UpdateMendReport replaces the MendReport by what change makes of it.
func (d *Directory) UpdateMendReport(change func(report string) string, done func(error)) {
	d.Update(mendReportName, func(report string) (string, error) { return change(report), nil }, done)
}
