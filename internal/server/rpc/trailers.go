package rpc

import (
	"encoding/base64"
	"fmt"
	"strconv"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// headerWriter encodes the headers and trailers of a connection's replies.
//
// Nearly all of them are the same few fields, and an overloaded node refuses call after call in the same words. To look
// those up in HPACK's table would be a quarter of a refusal. So an encoding that only refers to the table is kept, and
// is repeated for as long as nothing has changed the table.
type headerWriter struct {
	encoder *hpack.Encoder
	block   buffer // to which that writes

	ok, success, failure fieldList
	lastFailure          *status.Status // whose trailers are failure
}

// fieldList is some fields that go together.
type fieldList struct {
	fields  []hpack.HeaderField
	indexes []byte // their encoding by the table as it is now, or empty
}

func (w *headerWriter) open() {
	w.encoder, w.ok = hpack.NewEncoder(&w.block), responseOf(httpOK)
	w.success.fields = []hpack.HeaderField{{Name: "grpc-status", Value: "0"}}
}

func responseOf(httpStatus string) fieldList {
	return fieldList{fields: []hpack.HeaderField{{Name: ":status", Value: httpStatus}, {Name: "content-type", Value: contentType}}}
}

// response appends the headers with which a reply begins.
func (w *headerWriter) response(httpStatus string) {
	if httpStatus == httpOK {
		w.write(&w.ok)
	} else {
		w.write(new(responseOf(httpStatus)))
	}
}

// status appends the trailers with which a reply ends. s is nil for success.
func (w *headerWriter) status(s *status.Status) {
	if s == nil {
		w.write(&w.success)
		return
	}
	if s != w.lastFailure {
		w.lastFailure, w.failure = s, fieldList{fields: trailersOf(s)}
	}
	w.write(&w.failure)
}

func (w *headerWriter) write(list *fieldList) {
	if len(list.indexes) > 0 {
		w.block = append(w.block, list.indexes...)
		return
	}
	before := len(w.block)
	for _, field := range list.fields {
		w.encoder.WriteField(field)
	}
	// Whatever changes the table takes more than one byte for its field.
	if encoded := w.block[before:]; len(encoded) == len(list.fields) {
		list.indexes = append(list.indexes, encoded...)
	} else {
		w.forgetIndexes()
	}
}

// limitTable takes the client's limit. The encoder also keeps to its own.
func (w *headerWriter) limitTable(bytes uint32) {
	w.encoder.SetMaxDynamicTableSize(bytes)
	w.forgetIndexes()
}

func (w *headerWriter) forgetIndexes() {
	w.ok.indexes, w.success.indexes, w.failure.indexes = w.ok.indexes[:0], w.success.indexes[:0], w.failure.indexes[:0]
}

func trailersOf(s *status.Status) []hpack.HeaderField {
	fields := []hpack.HeaderField{
		{Name: "grpc-status", Value: strconv.Itoa(int(s.Code()))},
		{Name: "grpc-message", Value: percentEncode(s.Message())},
	}
	if s.Code() == codes.Unimplemented { // a refusal of compression must say what is accepted
		fields = append(fields, hpack.HeaderField{Name: "grpc-accept-encoding", Value: "identity"})
	}
	if detailed := s.Proto(); len(detailed.GetDetails()) > 0 {
		if b, err := proto.Marshal(detailed); err == nil { // or the code and the message must do
			value := base64.RawStdEncoding.EncodeToString(b)
			fields = append(fields, hpack.HeaderField{Name: "grpc-status-details-bin", Value: value})
		}
	}
	return fields
}

// percentEncode also escapes a space at either end, where HTTP/2 allows none.
func percentEncode(message string) string {
	b := make([]byte, 0, len(message))
	for i, c := range []byte(message) {
		outerSpace := c == ' ' && (i == 0 || i == len(message)-1)
		if c < ' ' || c > '~' || c == '%' || outerSpace {
			b = fmt.Appendf(b, "%%%02X", c)
		} else {
			b = append(b, c)
		}
	}
	return string(b)
}
