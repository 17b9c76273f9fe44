package reactor

import (
	"errors"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchkv/larch/internal/harness/knownissue"
)

func TestAFloodGivesWayAtOnceAndOthersAfterTheirTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var u Unproven
		var gone []int
		for i, host := range []string{"10.0.0.1", "10.0.0.2", "10.0.0.2"} {
			u.add(host, func() { gone = append(gone, i) })
		}
		u.add("10.0.0.4", func() { t.Error("a connection that was welcome is displaced") })()
		come := func(host, want string) {
			t.Helper()
			for u.MakeRoom(&net.TCPAddr{IP: net.ParseIP(host)}) {
			}
			if got := fmt.Sprint(len(gone), gone[:min(len(gone), 1)]); got != want {
				t.Errorf("callers from %s have displaced %v", host, gone)
			}
		}
		come("10.0.0.2", "0 []")
		come("10.0.0.3", "1 [1]")
		time.Sleep(provingTime)
		come("10.0.0.2", "3 [1]")
	})
}

func TestACallerGetsInBesideAFloodFromItsOwnHost(t *testing.T) {
	var u Unproven
	caller := &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}
	u.add(hostOf(caller), func() {})
	u.byHost[hostOf(caller)].Front().Value.(*newcomer).came = time.Now().Add(time.Hour) // the flood keeps renewing it
	var shown error
	if !u.MakeRoom(caller) {
		shown = errors.New("it is turned away")
	}
	knownissue.Expect(t, "strangers-use-up-connections", shown)
}
