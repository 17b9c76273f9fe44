package call

import (
	"reflect"
	"testing"

	"github.com/larchkv/larch/internal/base/clustertime"
)

func TestHeadersComeBackAsWritten(t *testing.T) {
	requests := Requests{Header: clustertime.Header{Boot: 1 << 63, Sent: 1, Least: 2, Heard: 3, Deadline: 4}, Entries: []byte("requests")}
	if got, err := ReadRequests(append(appendHeader(nil, requests.Header), requests.Entries...)); err != nil || !reflect.DeepEqual(got, requests) {
		t.Errorf("got %+v, %v", got, err)
	}
	replies := Replies{Boot: 1 << 63, Clock: 5, Period: 3, Entries: []byte("replies")}
	message := append(make([]byte, repliesHeaderBytes), replies.Entries...)
	replies.putHeader(message)
	if got, err := ReadReplies(message); err != nil || !reflect.DeepEqual(got, replies) {
		t.Errorf("got %+v, %v", got, err)
	}
}
