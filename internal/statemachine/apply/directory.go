package apply

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// recordIn decodes a row of the directory range, which keeps each record as a plain value under its name.
func recordIn(row rules.Row) (command.Record, error) {
	if row.Kind == rules.Missing {
		return command.Record{}, nil
	}
	r := wire.ReadString(row.Value)
	return command.ReadRecord(&r), r.Err()
}

func (m *Machine) lookUp(name string) (command.Result, error) {
	row, err := m.row(name)
	rec, malformed := recordIn(row)
	return command.Result{Found: rec.Version != 0, N: rec.Epoch, Value: rec.Value, Held: int64(m.meta.Version)}, errors.Join(err, malformed)
}

func (m *Machine) publish(call *command.Call) error {
	c := &call.Commands[0]
	old, err := m.row(call.Key)
	rec, malformed := recordIn(old)
	if err := errors.Join(err, malformed); err != nil {
		return err
	}
	if c.Force {
		m.changeRow(call.Key, old, rules.Row{})
		call.Results = append(call.Results, command.Result{})
		return nil
	}
	var guard, result command.Result
	if c.ID != "" {
		guard, err = m.lookUp(c.ID)
		if err != nil {
			return err
		}
	}
	switch news := rec.Version == 0 || c.N > rec.Epoch; {
	case news && guard.Value != c.Expect:
		result.Code = command.Conflict
	case news:
		rec, err = recordIn(m.putRecord(old, command.Record{Name: call.Key, Epoch: c.N, Value: c.Value})) // a copy that pins no network buffer
		m.env.OnRecords([]command.Record{rec}, m.meta.Version)
	case c.N != rec.Epoch || c.Value != rec.Value:
		result = command.Result{Code: command.Mismatch, N: rec.Epoch, Value: rec.Value}
	}
	call.Results = append(call.Results, result)
	return err
}

// putRecord replaces a row by a record, under the next version.
func (m *Machine) putRecord(old rules.Row, rec command.Record) rules.Row {
	m.meta.Version++
	rec.Version = m.meta.Version
	row := rules.Row{Kind: rules.Plain, Value: wire.View(rec.Append(nil))}
	m.changeRow(rec.Name, old, row)
	return row
}

// Fill gives a directory that has just been founded its first records, outside the log, and saves it.
// Their versions must ascend.
func (m *Machine) Fill(records []command.Record) error {
	for _, rec := range records {
		if rec.Version <= m.meta.Version {
			panic(fmt.Sprintf("the record %q has version %d, in a directory at %d", rec.Name, rec.Version, m.meta.Version))
		}
		m.meta.Version = rec.Version - 1
		m.putRecord(rules.Row{}, rec)
	}
	return m.save(nil)
}

func (m *Machine) announceRecords() error {
	var records []command.Record
	var malformed error
	err := m.trees.Scan(statedb.Rows, statedb.Bounds{}, func(_, value []byte) bool {
		row, rowErr := rules.DecodeRow(value)
		rec, recErr := recordIn(row)
		records, malformed = append(records, rec), errors.Join(rowErr, recErr)
		return malformed == nil
	})
	if err := errors.Join(err, malformed); err != nil {
		return err
	}
	slices.SortFunc(records, func(a, b command.Record) int { return cmp.Compare(a.Version, b.Version) })
	m.env.OnRecords(records, m.meta.Version)
	return nil
}
