package admin

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

func TestALateCopyChangesNoLaterTokenOfItsName(t *testing.T) {
	s := serveAlone(t)
	send := func(request *adminpb.PutTokenRequest) (*adminpb.PutTokenReply, error) {
		return patiently(t, s.PutToken, request)
	}
	var sent []*adminpb.PutTokenRequest
	for step := range 5 {
		_, record, err := auth.Issue("till", auth.Grant{Role: auth.Admin})
		if must(t, err); step%2 == 1 {
			record = ""
		}
		next, err := send(&adminpb.PutTokenRequest{Name: "till", Record: []byte(record), OnlyEpoch: true})
		must(t, err)
		sent = append(sent, &adminpb.PutTokenRequest{Name: "till", Record: []byte(record), Epoch: next.NextEpoch})
		_, err = send(sent[step])
		must(t, err)
		want := s.Core.Member().Directory.Record(auth.RecordPrefix + "till").Value
		for i, late := range sent {
			_, err := send(late)
			got := s.Core.Member().Directory.Record(auth.RecordPrefix + "till").Value
			if got != want || i == step && err != nil {
				t.Fatalf("after change %d, a copy of change %d got %v, and left %q for %q", step, i, err, got, want)
			}
		}
	}
}

// The first change got no answer, so its operator has set the old value again.
func TestALateCopyOfASettingLosesToALaterChangeThatKeptTheValue(t *testing.T) {
	s := serveAlone(t)
	for _, name := range []string{"id-window", "history"} {
		list, err := patiently(t, s.ListSettings, &adminpb.SettingFilter{Name: name})
		must(t, err)
		old := list.Settings[0]
		_, err = patiently(t, s.ChangeSetting, &adminpb.SettingChange{Name: name, Value: old.Value, Version: old.Version})
		must(t, err)
		late := &adminpb.SettingChange{Name: name, Value: "7m", Version: old.Version}
		if now, err := patiently(t, s.ChangeSetting, late); err == nil {
			t.Errorf("%s has become %s", name, now.Value)
		}
	}
}

func TestALateNoteDoesNotAgeTheLastBackup(t *testing.T) {
	s := serveAlone(t)
	byWrongClock := time.Now().AddDate(1, 0, 0).UnixMilli()
	for _, millis := range []int64{byWrongClock, 2000, 1000} {
		_, err := patiently(t, s.NoteBackup, &adminpb.BackupNote{ReachesMs: millis})
		must(t, err)
	}
	if reaches, _ := LastBackup(s.Core.Member().Directory.Cache); reaches.UnixMilli() != 2000 {
		t.Errorf("the last backup reaches %d", reaches.UnixMilli())
	}
}

// patiently repeats a call until the directory serves.
func patiently[Q, R any](t *testing.T, call func(context.Context, Q) (R, error), request Q) (R, error) {
	for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if reply, err := call(t.Context(), request); status.Code(err) != codes.Unavailable || time.Now().After(end) {
			return reply, err
		}
	}
}

func TestALateSplitDoesNothingOnceItsRangeHasChanged(t *testing.T) {
	s := serveAlone(t)
	split := func(key string) string {
		reply, err := patiently(t, s.Split, &adminpb.SplitRequest{Keys: [][]byte{[]byte(key)}, Epochs: []uint64{1}})
		must(t, err)
		return reply.Errors[0]
	}
	where := &command.Request{Key: "a", Commands: []command.Command{{Op: command.Get}}}
	for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		obstacle := split("m")
		if d := s.Core.Member().Router.Locate(where); d != nil && d.End == "m" {
			break
		} else if time.Now().After(end) {
			t.Fatal(obstacle)
		}
	}
	if got := split("a"); got != "its range has changed meanwhile" {
		t.Errorf("the late split was answered %q", got)
	}
}
