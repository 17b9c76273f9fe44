package auth

import (
	"errors"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/knownissue"
)

func TestANodeThatIsCutOffFromTheDirectoryCallsNoNewTokenWrong(t *testing.T) {
	issue := func(name string) (token, record string) {
		token, record, err := Issue(name, Grant{Role: Read})
		if err != nil {
			t.Fatal(err)
		}
		return token, record
	}
	known, knownRecord := issue("known")
	revoked, revokedRecord := issue("till")
	rotated, _ := issue("till")
	unheardOf, _ := issue("new")
	records := map[string]string{RecordPrefix + "known": knownRecord, RecordPrefix + "till": Revoked(revokedRecord)}
	for cutOff, forUnknown := range map[bool]error{false: ErrBadToken, true: ErrUnsure} {
		gate := Gate{
			Record: func(name string) command.Record { return command.Record{Value: records[name]} },
			MayLag: func() bool { return cutOff },
		}
		for token, want := range map[string]error{
			known: nil, revoked: ErrBadToken, "password": ErrBadToken, rotated: forUnknown, unheardOf: forUnknown,
		} {
			if _, err := gate.Login(nil, token); !errors.Is(err, want) {
				t.Errorf("cut off is %v: %s got %v, want %v", cutOff, token, err, want)
			}
		}
	}
}

func TestANodeThatIsCutOffFromTheDirectoryServesANewToken(t *testing.T) {
	token, _, err := Issue("new", Grant{Role: Read})
	if err != nil {
		t.Fatal(err)
	}
	gate := Gate{Record: func(string) command.Record { return command.Record{} }, MayLag: func() bool { return true }}
	_, refusal := gate.Login(nil, token)
	knownissue.Expect(t, "stale-pair-refuses-new-token", refusal)
}
