package e2e

import (
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/larchkv/larch/internal/base/command"
	larchpb "github.com/larchkv/larch/proto"
)

// What is left of the cursor's sweep lies within the token's prefix. But the next sweep begins before the prefix, and a
// read that waits goes on to that one.
func TestAWaitForEventsStaysWithinItsTokensPrefix(t *testing.T) {
	t.Parallel()
	const waitMillis = 5000
	c, ctx := startSecure(t), bounded(t)
	token, admin := c.token("store --role read --prefix s2/"), larchpb.NewLarchClient(c.grpc(c.admin, ""))
	started, err := admin.FeedStart(ctx, &larchpb.FeedStartRequest{End: []byte("s20")})
	must(t, err)
	_, err = admin.StockAdd(ctx, &larchpb.StockAddRequest{Key: []byte("s1/private"), Delta: 7, Id: []byte("delivery")})
	must(t, err)
	cursor, err := command.ParseCursor(started.Cursor)
	must(t, err)
	cursor.Key, cursor.To = "s2/", cursor.From

	port := redis.NewClient(&redis.Options{
		Addr: c.Node(0).Resp, TLSConfig: c.tls(c.ca), Password: token, ReadTimeout: waitLimit,
	})
	defer port.Close()
	if reply, err := port.Do(ctx, "FEED.READ", cursor.String(), "WAIT", waitMillis).Result(); verdict(err) != "NOPERM" {
		t.Errorf("the Redis port answers %v, %v", reply, err)
	}
	request := &larchpb.FeedReadRequest{Cursor: cursor.String(), WaitMs: waitMillis}
	if reply, err := larchpb.NewLarchClient(c.grpc(c.ca, token)).FeedRead(ctx, request); verdict(err) != "NOPERM" {
		t.Errorf("gRPC answers %v, %v", reply, err)
	}
	cursor.Start = "s2/"
	must(t, port.Do(ctx, "FEED.READ", cursor.String(), "WAIT", 1).Err())
}
