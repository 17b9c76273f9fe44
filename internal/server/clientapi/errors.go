package clientapi

import (
	"cmp"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/command"
)

// failure reports a request that got no results. A refusal uses a code that
// gRPC never makes up by itself, so it cannot be taken for a broken connection.
func failure(s command.Status, reason string) error {
	reason = cmp.Or(reason, s.String())
	switch s {
	case command.Unknown:
		return report(codes.Unknown, "UNKNOWN", "it may have been applied; retry with the same id ("+reason+")")
	case command.Stale:
		return report(codes.OutOfRange, "STALE", "it was held up for longer than the id window; do not retry")
	case command.Invalid:
		return report(codes.InvalidArgument, "ERR", reason)
	case command.Unauthenticated:
		return report(codes.Unauthenticated, "NOAUTH", reason)
	case command.Forbidden:
		return report(codes.PermissionDenied, "NOPERM", reason)
	default:
		return report(codes.Aborted, "TRYAGAIN", reason)
	}
}

func refusal(c command.Code) error { return report(codes.FailedPrecondition, c.String(), c.Advice()) }

func report(code codes.Code, word, advice string) error {
	s := status.New(code, word+" "+advice)
	if detailed, err := s.WithDetails(&errdetails.ErrorInfo{Reason: word, Domain: "larch"}); err == nil {
		s = detailed
	}
	return s.Err()
}
