package apply

import (
	"time"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/holds"
	"github.com/larchkv/larch/internal/observe"
	"github.com/larchkv/larch/internal/receipts"
	"github.com/larchkv/larch/internal/rules"
	"github.com/larchkv/larch/internal/state"
	"github.com/larchkv/larch/internal/wire"
)

// maxExpiries bounds the holds that one entry expires, so that a great many
// falling due together delay no command for long.
const maxExpiries = 2048

func (m *Machine) writeAll(encoded *wire.Reader, calls []*command.Call) error {
	for _, call := range calls {
		if err := m.write(call); err != nil {
			return err
		}
	}
	defer m.forgetReplayed()
	for calls == nil && encoded.More() {
		if m.replayed.Request.Read(encoded); encoded.Err() != nil {
			return m.unreadable(encoded.Err())
		}
		if err := m.write(&m.replayed); err != nil {
			return err
		}
	}
	return nil
}

// forgetReplayed lets go of the entry that the scratch call's strings lie in. It may be megabytes, in every range.
func (m *Machine) forgetReplayed() {
	c := &m.replayed
	c.Key = ""
	clear(c.Commands[:cap(c.Commands)])
	clear(c.Results[:cap(c.Results)])
}

// write applies one request, unless it has come to the wrong range or at the wrong time.
func (m *Machine) write(call *command.Call) (err error) {
	call.Status, call.Results = command.Done, call.Results[:0]
	switch {
	case !m.owns(call):
		call.Status = command.Elsewhere
		m.event(observe.OutOfBounds)
	case call.System():
		err = m.publish(call)
	case call.Born < m.meta.Horizon:
		call.Status = command.Stale
		m.event(observe.StaleRefused)
	case call.Born > m.meta.Now+receipts.Tolerance(m.window):
		call.Status = command.Early
	default:
		err = m.writeOnce(call)
	}
	return err
}

func (m *Machine) owns(call *command.Call) bool {
	d := m.meta.Range
	return call.System() == d.IsDirectory() && d.Contains(call.Key)
}

// writeOnce runs a request's writes, unless another copy of it has, and then its reads.
func (m *Machine) writeOnce(call *command.Call) error {
	old, err := m.rows.get(call.Key)
	if err != nil {
		return err
	}
	row := old
	sent := m.meta.Clock - (m.meta.Now - call.Born) // by the range's clock

	answers, err := m.receipts.Find(m.nameToken(call), sent, m.window)
	if err != nil {
		return err
	}
	if answers != nil {
		m.event(observe.RepeatAnswered)
		recall(call, answers)
	} else if revoked, err := m.anyRevoked(call, sent); revoked || err != nil {
		call.Status = command.Stale
		m.event(observe.StaleRefused)
		return err
	} else if err := m.runWrites(call, &row, sent); err != nil {
		return err
	}
	if row != old {
		m.rows.put(call.Key, old, row)
	}
	call.Results = readRow(call.Results, call.Commands[len(call.Results):], row)
	return nil
}

// anyRevoked reports whether a request may have been sent while an id of its own still counted, which is now lost.
func (m *Machine) anyRevoked(call *command.Call, sent time.Duration) (revoked bool, err error) {
	for i := 0; i < len(call.Commands) && !revoked && err == nil; i++ {
		if c := &call.Commands[i]; c.Op.Writes() && !c.Op.Plain() {
			m.name = state.Name(m.name[:0], call.Key, c.ID)
			revoked, err = m.receipts.Revoked(m.name, sent, m.window)
		}
	}
	return revoked, err
}

func (m *Machine) nameToken(call *command.Call) []byte {
	m.name = state.TokenName(m.name[:0], call.Key, call.Token.Sender, call.Token.Serial)
	return m.name
}

func recall(call *command.Call, answers []byte) {
	for r := wire.ReadString(string(answers)); r.More() && len(call.Results) < len(call.Commands); {
		var result command.Result
		result.Read(&r)
		call.Results = append(call.Results, result)
	}
}

// runWrites runs a request's commands up to its last write.
func (m *Machine) runWrites(call *command.Call, row *rules.Row, sent time.Duration) (err error) {
	last := len(call.Commands) - 1
	for last > 0 && !call.Commands[last].Op.Writes() {
		last--
	}
	for i := range last + 1 {
		var result command.Result
		switch c := &call.Commands[i]; {
		case !c.Op.Writes():
			result = rules.Read(c, *row)
		case c.Op.Plain():
			result = rules.WritePlain(c, row)
		case c.Op == command.StockLoad:
			if result, err = m.writeLoad(call.Key, c, sent); err != nil {
				return err
			}
		default:
			if result, err = m.writeStock(call.Key, c, row, sent); err != nil {
				return err
			}
		}
		call.Results = append(call.Results, result)
	}

	// The first copy of a lone stock command needs no token: if it did anything,
	// its id says so, and if it did nothing, a later copy may as well try again.
	// So may that of an extension, which counts from whenever it applies.
	lone := len(call.Results) == 1 && !call.Commands[0].Op.Plain() && !call.Resent
	if !lone && call.Token != (command.Token{}) {
		m.payload = m.payload[:0]
		for i := range call.Results {
			m.payload = call.Results[i].Append(m.payload)
		}
		m.receipts.File(m.nameToken(call), m.payload, m.window)
	}
	return nil
}

func (m *Machine) writeStock(key string, c *command.Command, row *rules.Row, sent time.Duration) (command.Result, error) {
	m.name = state.Name(m.name[:0], key, c.ID)
	before, err := m.remembered(row, sent)
	if err != nil {
		return command.Result{}, err
	}
	name, receipt := wire.View(m.name), before.Receipt
	result := rules.WriteStock(c, row, &receipt)
	switch {
	case c.Op == command.Extend && result.Code == command.OK:
		if later := rules.Deadline(c, m.meta.Clock, before.Expires); later != before.Expires {
			m.holds.Postpone(name, holds.Hold{Receipt: receipt, Expires: later})
		}
	case receipt.Op == 0:
		err = m.receipts.Revoke(m.name, m.window)
	case receipt == before.Receipt:
		m.event(observe.RepeatAnswered)
	case receipt.Fate == rules.Live:
		m.holds.Add(name, holds.Hold{Receipt: receipt, Expires: rules.Deadline(c, m.meta.Clock, 0)})
	default:
		m.settle(before.Receipt.Fate == rules.Live, receipt)
	}
	return result, err
}

// remembered returns the receipt under m.name, with its deadline if it is a live hold.
func (m *Machine) remembered(row *rules.Row, sent time.Duration) (holds.Hold, error) {
	if row.Held > 0 {
		if h, live, err := m.holds.Get(wire.View(m.name)); live || err != nil {
			return h, err
		}
	}
	payload, err := m.receipts.Find(m.name, sent, m.window)
	if payload == nil || err != nil {
		return holds.Hold{}, err
	}
	r := wire.Read(payload)
	return holds.Hold{Receipt: rules.ReadReceipt(&r)}, r.Err()
}

// settle files a final receipt under m.name, and ends its hold if it had one.
func (m *Machine) settle(live bool, receipt rules.Receipt) {
	if live {
		m.holds.End(wire.View(m.name))
	}
	m.payload = receipt.Append(m.payload[:0])
	m.receipts.File(m.name, m.payload, m.window)
}

// expireHolds never stops between holds that fall due together, since replicas may have those in different orders.
func (m *Machine) expireHolds() error {
	for n, before := 1, m.meta.Clock; ; n++ {
		name, h, due, err := m.holds.Next(before)
		if !due || err != nil {
			return err
		}
		if n == maxExpiries {
			before = h.Expires + 1
		}
		m.name = append(m.name[:0], name...)
		key, _ := state.SplitName(wire.View(m.name))
		old, err := m.rows.get(key)
		if err != nil {
			return err
		}
		row := old
		rules.Expire(&row, &h.Receipt)
		m.rows.put(key, old, row)
		m.settle(true, h.Receipt)
		m.event(observe.HoldExpired)
	}
}
