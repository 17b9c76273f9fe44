package directory

import (
	"errors"
	"fmt"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// historyWindowName is that of the record which says for how long the ranges keep their changes.
// There is none until an operator sets that.
const historyWindowName = "history-window"

// The history window's default and limits. It may also be zero, which turns the history off.
const (
	DefaultHistoryWindow = time.Hour
	minHistoryWindow     = 5 * time.Second // a reader that keeps up is up to three seconds behind
	maxHistoryWindow     = 30 * 24 * time.Hour
)

// ErrHistoryWindowChanged refuses a change of the history window that another has overtaken.
var ErrHistoryWindowChanged = errors.New("the history has just been changed by somebody else; see larch config get")

// ValidateHistoryWindow says what is wrong with a history window, in words for an operator.
func ValidateHistoryWindow(window time.Duration) error {
	inRange := window >= minHistoryWindow && window <= maxHistoryWindow
	if window != 0 && !inRange || window%time.Second != 0 {
		return fmt.Errorf("the history must be whole seconds from %v to %v, or 0 for none, not %v",
			minHistoryWindow, maxHistoryWindow, window)
	}
	return nil
}

// HistoryWindow returns the cluster's, and a version that changes whenever that does.
func (c *Cache) HistoryWindow() (window time.Duration, version int64) {
	rec := c.Record(historyWindowName)
	if window, err := time.ParseDuration(rec.Value); err == nil {
		return window, rec.Epoch
	}
	return DefaultHistoryWindow, rec.Epoch
}

// SetHistoryWindow replaces a version of the window by a valid one. It is safe to repeat.
func (d *Directory) SetHistoryWindow(version int64, window time.Duration, done func(error)) {
	rec := command.Record{Name: historyWindowName, Epoch: version + 1, Value: window.String()}
	d.writer.publish(rec, func(err error) {
		if now, _ := d.HistoryWindow(); errors.Is(err, ErrConflict) && now == window {
			err = nil
		} else if errors.Is(err, ErrConflict) {
			err = ErrHistoryWindowChanged
		}
		done(err)
	})
}

// BackupRecord names the record of the last moment that a backup can restore, in Unix milliseconds.
const BackupRecord = "backup"
