package call

import "github.com/larchkv/larch/internal/base/command"

// EncodeRequests returns the message in which a Client sends these calls.
func EncodeRequests(calls ...*command.Call) []byte { return (&Client{open: calls}).encode(nil) }

// Encode returns the message.
func (m Replies) Encode() []byte {
	message := append(make([]byte, repliesHeaderBytes), m.Entries...)
	m.putHeader(message)
	return message
}
