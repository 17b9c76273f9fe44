package command

import (
	"bytes"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

type codec[T any] interface {
	*T
	Read(*wire.Reader)
	Append([]byte) []byte
}

// fuzzCodec requires that whatever decodes is unchanged by being encoded and decoded again.
func fuzzCodec[T any, P codec[T]](f *testing.F, use func(*testing.T, P), seeds ...P) {
	for _, seed := range seeds {
		f.Add(seed.Append(nil))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		first, second, r := P(new(T)), P(new(T)), wire.Read(input)
		first.Read(&r)
		if r.Err() != nil {
			return
		}
		use(t, first)
		encoded := first.Append(nil)
		r = wire.Read(encoded)
		second.Read(&r)
		if r.Err() != nil || r.More() || !bytes.Equal(second.Append(nil), encoded) {
			t.Errorf("%+v came back as %+v: %v", first, second, r.Err())
		}
	})
}

func FuzzRequest(f *testing.F) {
	fuzzCodec(f, func(t *testing.T, q *Request) {
		if n := len(q.Append(nil)); q.Validate() == nil && n > q.Size() {
			t.Errorf("%+v takes %d bytes, and its Size is %d", q, n, q.Size())
		}
		for key := range q.Commands[0].LoadRows() {
			if c := q.Commands[0]; c.Op == StockLoad && q.Validate() == nil && (key < q.Key || key > c.End) {
				t.Errorf("%+v has a row beyond its bounds", q)
			}
		}
	},
		&Request{Key: "k", Commands: []Command{{Op: Set, If: IfEqual, Value: "v", Expect: "e"}, {Op: Get}}, Nonce: Nonce{1, 2}, Stamp: 7},
		&Request{Key: "k", Commands: []Command{{Op: Reserve, ID: "h", N: 1, M: 1000}}, Resent: true},
		&Request{Commands: []Command{{Op: Scan, End: "z", N: 5}}},
		loadOf("a", "c", "a", "b", "c"),
	)
}

func FuzzReply(f *testing.F) {
	fuzzCodec(f, func(_ *testing.T, p *Reply) {
		_ = p.Status.String()
		for _, res := range p.Results {
			_ = res.Code.String()
		}
	},
		&Reply{Results: []Result{{Found: true, Value: "v"}, {Code: Conflict}, {More: true, Items: []Item{{Key: "k", Stock: true, N: 1}}}}},
		&Reply{Status: Redirect, Reason: "r", Leader: 2, Range: keyspace.Initial(2, []keyspace.Member{{Node: 1}})},
	)
}
