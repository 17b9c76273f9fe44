package clientapi

import (
	"cmp"
	"regexp"
	"strings"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/command"
)

// These are made once, since an overloaded node has no time to word each refusal.
var (
	errOverloaded = failure(command.Overloaded, command.NodeLoad.String())
	errNoMemory   = failure(command.Overloaded, "the node has no memory for so many calls at once")
	errStale      = failure(command.Stale, "")
	errTooLarge   = failure(command.Invalid, "the request is too large; a value may have at most 1 MiB")
)

// failure reports a request that got no results. A refusal uses a code that
// gRPC never makes up by itself, so it cannot be taken for a broken connection.
func failure(s command.Status, reason string) error {
	reason = shorten(cmp.Or(reason, s.String()))
	switch s {
	case command.Unknown:
		const advice = "it may have been applied; retry with the same id, within the id window"
		return Report(codes.Unknown, "UNKNOWN", advice+" ("+reason+")")
	case command.Stale:
		return Report(codes.OutOfRange, "STALE", "it was held up for longer than the id window; do not retry")
	case command.Invalid:
		return Report(codes.InvalidArgument, "ERR", reason)
	case command.Unauthenticated:
		return Report(codes.Unauthenticated, "NOAUTH", reason)
	case command.Forbidden:
		return Report(codes.PermissionDenied, "NOPERM", reason)
	default:
		return Report(codes.Aborted, "TRYAGAIN", reason)
	}
}

// errorOf returns why a finished call of one command failed or was refused, or nil.
func errorOf(c *command.Call) error {
	if c.Status == command.Overloaded && c.Cause == command.NodeLoad {
		return errOverloaded
	}
	if c.Status != command.Done {
		return failure(c.Status, c.Reason)
	}
	res := &c.Results[0]
	switch res.Code {
	case command.OK:
		return nil
	case command.Lost:
		return Report(codes.OutOfRange, "STALE", res.Code.Advice())
	case command.Undecided:
		return failure(command.Unavailable, res.Code.Advice())
	}
	return Report(codes.FailedPrecondition, res.Code.String(), abridge(res.Explain(&c.Commands[0])))
}

// abridge shortens a long list of a cart's lines, and still names them all. An error travels in trailers, of which many
// clients accept only 8 KiB, and its text is there twice, once in base64.
func abridge(advice string) string {
	const maxBytes = 3 << 10
	if len(advice) > maxBytes {
		advice = strings.ReplaceAll(advice, ", line ", ", ")
	}
	if len(advice) > maxBytes {
		advice = availableCount.ReplaceAllString(advice, "")
	}
	return advice
}

// shorten cuts the middle out of a reason that could outgrow the trailers, since that is where it quotes its caller.
// A byte of it may take three there, and then its share of the base64.
func shorten(reason string) string {
	const keptBytes = 800 // at each end
	if len(reason) <= 2*keptBytes {
		return reason
	}
	return strings.ToValidUTF8(reason[:keptBytes]+"..."+reason[len(reason)-keptBytes:], "")
}

var availableCount = regexp.MustCompile(` has \d+`)

// Report makes an error of the gRPC API. word is the one that the Redis port would use.
func Report(code codes.Code, word, advice string) error {
	s := status.New(code, word+" "+advice)
	if detailed, err := s.WithDetails(&errdetails.ErrorInfo{Reason: word, Domain: "larch"}); err == nil {
		s = detailed
	}
	return s.Err()
}
