package e2e

import (
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

func TestAFailedAuthTakesAwayWhatACertificateAllowed(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	port := redis.NewClient(&redis.Options{
		Addr: c.Node(0).Resp, TLSConfig: c.tls(c.admin), PoolSize: 1, MaxRetries: -1, ReadTimeout: waitLimit,
	})
	defer port.Close()
	if got := ask(t, port, "SET k v"); got != "OK" {
		t.Fatalf("with the certificate alone: %s", got)
	}
	for _, line := range []string{"AUTH wrong", "SET k v"} {
		if got := ask(t, port, line); !strings.HasPrefix(got, "NOAUTH") {
			t.Errorf("%s: %s", line, got)
		}
	}
}

func TestAMalformedAuthTakesAwayRightsToo(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	for _, line := range []string{"AUTH a b c", "HELLO 4 AUTH default wrong", "HELLO 2 AUTH wrong"} {
		port := redis.NewClient(&redis.Options{
			Addr: c.Node(0).Resp, TLSConfig: c.tls(c.admin), PoolSize: 1, MaxRetries: -1, ReadTimeout: waitLimit,
		})
		defer port.Close()
		ask(t, port, line)
		if got := ask(t, port, "SET k v"); !strings.HasPrefix(got, "NOAUTH") {
			t.Errorf("after %s: %s", line, got)
		}
	}
}
