package call_test

import (
	"fmt"
	"hash/crc32"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/routing/call"
	"github.com/larchkv/larch/internal/routing/stream"
)

// sampleChecksums has the checksum of a sample conversation, for each name of the Go client's format. Programs keep
// the client that they were built with, so the line of a name that has been released must never change.
var sampleChecksums = map[string]string{
	"stream5\n": "5bf52080",
}

// The test of formats in package layers sees only which fields a decoder reads. This one sees the bytes, and so also a
// flag that has moved, or an op or a status that has another number.
func TestTheClientsFormatChangesOnlyWithItsName(t *testing.T) {
	request := command.Request{Key: "key", Stamp: 3, Commands: []command.Command{
		{Op: command.Get, M: 1},
		{Op: command.Set, If: command.IfEqual, Value: "value", Expect: "expect"},
		{Op: command.Reserve, ID: "hold", N: 2, M: 3},
		{Op: command.Release, ID: "hold"},
	}}
	withToken := request
	withToken.Credential = command.Credential{Record: "record", Epoch: 12}
	reply := command.Reply{Status: command.Done, Results: []command.Result{
		{Found: true, Value: "value"}, {Code: command.Insufficient, N: 4, Held: 5}, {Code: command.WrongType},
	}}
	refusal := command.Reply{Status: command.Overloaded, Reason: "why"}

	sample := stream.Hello{Token: "token"}.Append(nil)
	sample = stream.Welcome{Status: command.Unavailable, Reason: "why", Cluster: 6, Node: 7}.Append(sample)
	sample = stream.Append(sample, call.EncodeRequests(
		&command.Call{Request: request}, &command.Call{Request: request, Forward: true}, &command.Call{Request: withToken},
	))
	sample = stream.Append(sample, call.Replies{
		Boot: 8, Local: 9, Clock: 10, Ticks: ticks.Founding(time.Hour), Period: 11, Entries: refusal.Append(reply.Append(nil)),
	}.Encode())
	if got, want := fmt.Sprintf("%08x", crc32.ChecksumIEEE(sample)), sampleChecksums[stream.Magic]; got != want {
		t.Errorf("the sample of %q has the checksum %s, not %s. If that name has been released, leave these bytes "+
			"as they are: see \"Add a format\" in CONTRIBUTING.md", stream.Magic, got, want)
	}
}
