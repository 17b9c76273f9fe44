package cartmend

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/larchkv/larch/internal/ops/adminclient"
)

// busyShop has one line that differs. Each audit also catches some sound cart in the midst of a change.
type busyShop struct {
	*testing.T
	line    adminclient.CartDifference
	unclear bool // no audit finds its cart at rest
	ignored int  // how many more mends will do nothing; negative once it is mended
	audits  int
}

func (s *busyShop) AuditCarts(context.Context) (*adminclient.CartAudit, error) {
	s.audits++
	sound := adminclient.CartDifference{Cart: fmt.Sprint("sound", s.audits), Key: "k", InLine: 1}
	audit := &adminclient.CartAudit{Unclear: []adminclient.CartDifference{sound}}
	switch {
	case s.ignored < 0:
	case s.unclear:
		audit.Unclear = append(audit.Unclear, s.line)
	default:
		audit.Differences = append(audit.Differences, s.line)
	}
	return audit, nil
}

func (s *busyShop) MendCarts(_ context.Context, differences []adminclient.CartDifference) error {
	for _, d := range differences {
		if s.ignored--; d != s.line || d.Ahead {
			s.Errorf("%+v is mended", d)
		}
	}
	return nil
}

func TestMendingOutlastsBusyCartsOrSaysThatItDidNot(t *testing.T) {
	const always = 1 << 30
	stray := adminclient.CartDifference{Cart: "c", Key: "l", InLine: 3}
	lacking := adminclient.CartDifference{Cart: "c", Key: "l", InRecord: 3}
	ahead := adminclient.CartDifference{Cart: "c", Key: "l", InRecord: 3, Ahead: true}
	for _, c := range []struct {
		shop          busyShop
		says          string
		mended, fails bool
	}{
		{shop: busyShop{line: stray}, says: "It is released", mended: true},
		{shop: busyShop{line: stray, ignored: 50}, says: "It is released", mended: true},
		{shop: busyShop{line: stray, ignored: 50, unclear: true}, says: "is right now", mended: true},
		{shop: busyShop{line: stray, ignored: always}, says: "not have been mended", fails: true},
		{shop: busyShop{line: stray, ignored: always, unclear: true}, says: "not have been mended", fails: true},
		{shop: busyShop{line: lacking, ignored: 5, unclear: true}, says: "is right now", mended: true},
		{shop: busyShop{line: lacking, ignored: 5}, says: "hold that again", mended: true},
		{shop: busyShop{line: lacking, ignored: always, unclear: true}, says: "not have been mended", fails: true},
		{shop: busyShop{line: lacking, ignored: always}, says: "It stays so"},
		{shop: busyShop{line: ahead, unclear: true}, says: "will not sell twice"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var out strings.Builder
			c.shop.T = t
			err := Run(t.Context(), &c.shop, &out)
			saysOnlyThat := strings.Contains(out.String(), c.says) && strings.Count(out.String(), "\n") == 1
			if !saysOnlyThat || (err != nil) != c.fails || (c.shop.ignored < 0) != c.mended {
				t.Errorf("%+v: it said %q, and gave %v", c, &out, err)
			}
		})
	}
}

// recoveredShop has a cart whose record has lost a sale, until a mend ends it.
type recoveredShop struct{ ended bool }

func (s *recoveredShop) AuditCarts(context.Context) (*adminclient.CartAudit, error) {
	if s.ended {
		return &adminclient.CartAudit{Lost: map[string][]string{"sold": {"k"}, "unsold": nil}}, nil
	}
	return &adminclient.CartAudit{Differences: []adminclient.CartDifference{{Cart: "sold", Key: "k", LostSale: true}}}, nil
}

func (s *recoveredShop) MendCarts(_ context.Context, differences []adminclient.CartDifference) error {
	s.ended = len(differences) > 0
	return nil
}

func TestEachLostCartIsEndedAndListedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		err := Run(t.Context(), &recoveredShop{}, &out)
		_, list, _ := strings.Cut(out.String(), "\n")
		if err != nil || list != "  cart \"sold\" has sold on [\"k\"]\n  cart \"unsold\" has no recent sale that a key remembers\n" {
			t.Errorf("it said %q, and gave %v", &out, err)
		}
	})
}
