package ticker

import (
	"errors"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
)

// This file changes the id window.
//
// Invariant: once a change has succeeded, none that was asked for at an earlier version can happen. That holds too if
// it kept the value, which must not disturb the count: a tool that keeps applying its settings would stop all
// forgetting. So from format 10 each change first records its intent, apart from the count.

const (
	intentName = "id-window"
	// maxConflicts is how often a change of the window starts again, because another write came first.
	maxConflicts = 16
)

// ErrWindowChanged refuses a change of the id window that another has overtaken.
var ErrWindowChanged = errors.New("the id window has just been changed by somebody else; see larch config get")

// windowChange is what a caller asks for.
type windowChange struct {
	version uint64 // that the caller has seen, or zero for any
	window  time.Duration
}

// intent is the directory's record of the latest change.
type intent struct {
	windowChange
	// replaces is the tick of the only reading that this change, or any earlier one, can still replace. It may be zero.
	replaces ticks.Tick
}

func (i intent) encode() string {
	return string(wire.Uint(wire.Int(wire.Uint(nil, i.version), i.window), i.replaces))
}

// windowState is the intent, and a reading that is no older.
type windowState struct {
	intent  intent
	record  command.Record // in which the intent lies
	reading ticks.Reading
	stored  string // the value of the count's record
}

// version is the sum of two numbers that only rise.
func (s windowState) version() uint64 { return uint64(s.reading.Since) + uint64(s.record.Epoch) }

func (t *Ticker) readWindow(done func(windowState, error)) {
	t.submit(intentName, command.Command{Op: command.Lookup}, func(found command.Result, err error) {
		s := windowState{record: command.Record{Name: intentName, Epoch: found.N, Value: found.Value}}
		if in := wire.ReadString(found.Value); found.Found {
			s.intent = intent{windowChange{in.Uint(), time.Duration(in.Int())}, ticks.Tick(in.Uint())}
			err = in.Err()
		}
		if err != nil {
			done(s, err)
			return
		}
		t.lookUp(func(stored string, err error) {
			s.reading, s.stored = t.cfg.Ticks.Reading(), stored
			done(s, err)
		})
	})
}

// ReadWindow passes done the id window, and a version for SetWindowIf.
func (t *Ticker) ReadWindow(done func(window time.Duration, version uint64, err error)) {
	t.readWindow(func(s windowState, err error) { done(s.reading.Window, s.version(), err) })
}

// SetWindow changes the cluster's id window; see ticks.Reading.WithWindow. It is safe to repeat.
func (t *Ticker) SetWindow(window time.Duration, done func(error)) { t.SetWindowIf(0, window, done) }

// SetWindowIf is SetWindow for a caller who has seen a version, unless that is zero. If the window has been set since
// then, and differs from the one asked for, it changes nothing, and ends with ErrWindowChanged.
func (t *Ticker) SetWindowIf(version uint64, window time.Duration, done func(error)) {
	if err := ticks.ValidateWindow(window); err != nil {
		done(err)
		return
	}
	t.setWindow(windowChange{version, window}, maxConflicts, done)
}

func (t *Ticker) setWindow(change windowChange, tries int, done func(error)) {
	t.readWindow(func(s windowState, err error) {
		if err != nil {
			done(err)
			return
		}
		t.tryChange(change, s, func(err error) {
			if errors.Is(err, errConflict) && tries > 1 {
				t.setWindow(change, tries-1, done)
				return
			}
			done(err)
		})
	})
}

// tryChange makes a change, or ends with errConflict if the state is no longer s.
func (t *Ticker) tryChange(change windowChange, s windowState, done func(error)) {
	keepsValue := s.reading.Window == change.window
	isOvertaken := change.version != 0 && change.version != s.version() && change != s.intent.windowChange
	if isOvertaken && !keepsValue {
		done(ErrWindowChanged)
		return
	}
	var next intent
	if !isOvertaken { // a late copy earns no right to try again
		next.windowChange = change
	}
	if otherMayLand := s.intent.replaces == s.reading.Now; otherMayLand || !keepsValue {
		next.replaces = s.reading.Now
	}
	t.recordIntent(s.record, next, func(err error) {
		if err != nil || next.replaces == 0 {
			done(err)
			return
		}
		t.replaceReading(s.stored, s.reading.WithWindow(change.window), done)
	})
}

func (t *Ticker) recordIntent(last command.Record, next intent, done func(error)) {
	if t.cfg.Format() < formats.V10 {
		done(nil)
		return
	}
	t.replace(last.Value, command.Record{Name: intentName, Epoch: last.Epoch + 1, Value: next.encode()}, done)
}
