package call

import (
	"reflect"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
)

func TestHeadersComeBackAsWritten(t *testing.T) {
	requests := Requests{Boot: 1 << 63, Deadline: 4, Entries: []byte("requests")}
	if got, err := ReadRequests(append(requests.appendHeader(nil), requests.Entries...)); err != nil || !reflect.DeepEqual(got, requests) {
		t.Errorf("got %+v, %v", got, err)
	}
	replies := Replies{Boot: 1 << 63, Local: 4, Clock: 5, Ticks: ticks.Founding(time.Hour).Next(), Period: 3, Entries: []byte("replies")}
	message := append(make([]byte, repliesHeaderBytes), replies.Entries...)
	replies.putHeader(message)
	if got, err := ReadReplies(message); err != nil || !reflect.DeepEqual(got, replies) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestADeadlineIsConvertedToTheClockOfTheNodesLatestRun(t *testing.T) {
	var remote remoteClock
	calls := []*command.Call{{Deadline: time.Minute}, {Deadline: time.Minute + time.Second}}
	expect := func(want time.Duration, why string) {
		t.Helper()
		var message draft
		for _, c := range calls {
			message.count(c)
		}
		if got := remote.deadline(message.deadline); got < want || got > want+want/400 {
			t.Errorf("%s, the deadline is %v, not %v", why, got, want)
		}
	}
	remote.hear(1, time.Hour, time.Minute)
	expect(time.Hour+time.Second, "at first")
	remote.hear(1, time.Hour-time.Second, time.Minute)
	expect(time.Hour+time.Second, "after a slow reply")
	remote.hear(2, time.Second, time.Minute)
	expect(2*time.Second, "after a restart")
	calls[1].Deadline += time.Hour
	expect(time.Hour+2*time.Second, "after an idle hour")
	calls = append(calls, new(command.Call))
	expect(0, "with a call that has none")
}
