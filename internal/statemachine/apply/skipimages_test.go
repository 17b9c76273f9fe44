package apply

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/calendar"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// ImagesAroundSkip returns two images of a range with one hold, from before a skip of an hour and from amid it.
// It is for the tests that use package rollforward, which imports this one.
func ImagesAroundSkip(t *testing.T, ttl time.Duration) (before, amid *statedb.Image) {
	w := newSkipModel(t, 1)
	w.write("k0", holdFor("h", 1, ttl))
	m := w.owner("k0")
	capture := func() *statedb.Image {
		view, err := m.View()
		must(t, err)
		defer view.Close()
		image := w.env.Store.Range(view.Meta.Range.ID).Image(view.Meta)
		t.Cleanup(image.Close)
		return image
	}
	before = capture()
	skip := calendar.Skip{At: calendar.Round(m.meta.Clock) + 5*time.Second, By: time.Hour}
	w.admin(m, entry.AdminCommand{Kind: entry.Skip, Skip: skip})
	w.now += 500 * time.Millisecond
	w.timeLeft() // whose entries move the deadline
	return before, capture()
}
