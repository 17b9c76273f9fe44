package rpc

import (
	"testing"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/harness/overload"
)

func TestAnOverloadedServerRefusesCallsByTheirRank(t *testing.T) {
	t.Parallel()
	s := serve(t, nil)
	overload.Impose(s.clients)
	conn := s.dialLibrary()
	for range 3 {
		for method, want := range map[string]codes.Code{echoCommand: codes.Aborted, echoUnary: codes.OK} {
			if err := conn.Invoke(t.Context(), method, &text{Value: "held"}, new(text)); status.Code(err) != want {
				t.Fatalf("%s: %v", method, err)
			}
		}
	}
	if len(s.held) > 0 {
		t.Error("a call that was refused has been submitted")
	}
}

// Each new failure moves the older fields in the table, and so does a smaller table.
func TestRepeatedHeadersStayRightWhileTheTableChanges(t *testing.T) {
	var w headerWriter
	w.open()
	decoder, refusal := hpack.NewDecoder(headerTableBytes, nil), status.New(codes.Aborted, "overloaded")
	for i := range 1000 {
		s, wantCode := (*status.Status)(nil), "0"
		switch {
		case i%7 == 0:
			s, wantCode = status.Newf(codes.NotFound, "failure %d", i), "5"
		case i%7 > 3:
			s, wantCode = refusal, "10"
		case i%100 == 1:
			w.limitTable(uint32(i % 3 * headerTableBytes / 2))
		}
		w.response(httpOK)
		w.status(s)
		fields, err := decoder.DecodeFull(w.block)
		check(t, err)
		w.block = w.block[:0]
		got := map[string]string{}
		for _, field := range fields {
			got[field.Name] = field.Value
		}
		if got["content-type"] != contentType || got["grpc-status"] != wantCode || got["grpc-message"] != s.Message() {
			t.Fatalf("reply %d has the fields %v", i, fields)
		}
	}
}
