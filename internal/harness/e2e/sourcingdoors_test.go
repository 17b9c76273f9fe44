package e2e

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/ops/adminclient"
	larchpb "github.com/larchkv/larch/proto"
)

// A sourcingDoor sends CART.SOURCE and CART.LIST through one interface, once. Lines are in the words of the Redis port.
// A listed cart comes back as a line with its name and its version.
type sourcingDoor struct {
	source func(cart string, version int64, lines string) ([]client.Line, error)
	list   func(start, end string, limit int) ([]client.Line, error)
}

const sourcingTTL = time.Hour

// sourcingDoors opens every interface. A secure cluster needs a configuration, a token, and the flags that give both.
func (c *cluster) sourcingDoors(config *tls.Config, token, flags string) map[string]sourcingDoor {
	options := []client.Option{client.WithTimeout(waitLimit)}
	credentials := []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}
	if config != nil {
		options = append(options, client.WithTLS(config), client.WithToken(token))
		credentials = adminclient.Credentials(config, token)
	}
	db, err := client.Dial(bounded(c.t), c.Addrs(), options...)
	must(c.t, err)
	conn, err := grpc.NewClient(c.Node(0).Addr, credentials...)
	must(c.t, err)
	port := redis.NewClient(&redis.Options{
		Addr: c.Node(0).Resp, TLSConfig: config, Password: token, ReadTimeout: waitLimit, MaxRetries: -1, PoolSize: 64,
	})
	c.t.Cleanup(func() { db.Close(); conn.Close(); port.Close() })
	return map[string]sourcingDoor{
		"go": c.sourcingByGo(db), "grpc": c.sourcingByGRPC(larchpb.NewLarchClient(conn)),
		"redis": c.sourcingByRedis(port), "verb": c.sourcingByVerb(flags),
	}
}

// sourceLinesOf reads the words of some lines, and leaves out each minimum that is the default.
func sourceLinesOf(words string) (lines []client.SourceLine, _ error) {
	integer := func(text, _ string) (int64, error) { return strconv.ParseInt(text, 10, 64) }
	err := command.ParseSourceLines(strings.Fields(words), integer, func(l command.SourceLine) {
		line := client.SourceLine{Quantity: l.Quantity, Keys: l.Keys, Keep: l.Keep}
		if l.Min != l.Quantity {
			line.Min = &l.Min
		}
		lines = append(lines, line)
	})
	return lines, err
}

func (c *cluster) checkLeft(cart string, millis int64) {
	if left := time.Duration(millis) * time.Millisecond; left < sourcingTTL/2 || left > sourcingTTL+time.Second {
		c.t.Errorf("%s is listed with %v left", cart, left)
	}
}

func (c *cluster) sourcingByGo(db *client.Client) (door sourcingDoor) {
	door.source = func(cart string, version int64, words string) ([]client.Line, error) {
		lines, err := sourceLinesOf(words)
		if err != nil {
			return nil, err
		}
		return db.CartSource(c.t.Context(), cart, version, sourcingTTL, lines...)
	}
	door.list = func(start, end string, limit int) (carts []client.Line, _ error) {
		for cart, err := range db.CartList(c.t.Context(), start, end, limit) {
			if err != nil {
				return nil, err
			}
			c.checkLeft(cart.Name, cart.Left.Milliseconds())
			carts = append(carts, client.Line{Key: cart.Name, Quantity: cart.Version})
		}
		return carts, nil
	}
	return door
}

func (c *cluster) sourcingByGRPC(api larchpb.LarchClient) (door sourcingDoor) {
	door.source = func(cart string, version int64, words string) (held []client.Line, _ error) {
		lines, err := sourceLinesOf(words)
		if err != nil {
			return nil, err
		}
		in := &larchpb.CartSourceRequest{Cart: []byte(cart), Version: version, TtlMs: sourcingTTL.Milliseconds()}
		for _, l := range lines {
			line := &larchpb.SourceLine{Quantity: l.Quantity, Min: l.Min, Keep: l.Keep}
			for _, key := range l.Keys {
				line.Keys = append(line.Keys, []byte(key))
			}
			in.Lines = append(in.Lines, line)
		}
		out, err := api.CartSource(c.t.Context(), in)
		for _, l := range out.GetLines() {
			held = append(held, client.Line{Key: string(l.Key), Quantity: l.Quantity})
		}
		return held, err
	}
	door.list = func(start, end string, limit int) (carts []client.Line, _ error) {
		for in := (&larchpb.ScanRequest{Start: []byte(start), End: []byte(end), Limit: int64(limit)}); ; {
			out, err := api.CartList(c.t.Context(), in)
			for _, cart := range out.GetCarts() {
				c.checkLeft(string(cart.Name), cart.MsLeft)
				carts = append(carts, client.Line{Key: string(cart.Name), Quantity: cart.Version})
			}
			if in.Start = out.GetNext(); len(in.Start) == 0 || limit != 0 {
				return carts, err
			}
		}
	}
	return door
}

func (c *cluster) sourcingByRedis(port *redis.Client) (door sourcingDoor) {
	send := func(words ...any) (lines []client.Line, _ error) {
		rows, err := port.Do(c.t.Context(), words...).Slice()
		for _, row := range rows {
			fields := row.([]any)
			if lines = append(lines, client.Line{Key: fields[0].(string), Quantity: fields[1].(int64)}); len(fields) > 2 {
				c.checkLeft(fields[0].(string), fields[2].(int64))
			}
		}
		return lines, err
	}
	door.source = func(cart string, version int64, words string) ([]client.Line, error) {
		return send(append([]any{"CART.SOURCE", cart, version, sourcingTTL.Milliseconds()}, wordsOf(words)...)...)
	}
	door.list = func(start, end string, limit int) ([]client.Line, error) {
		if limit == 0 {
			return send("CART.LIST", start, end)
		}
		return send("CART.LIST", start, end, "LIMIT", limit)
	}
	return door
}

func (c *cluster) sourcingByVerb(flags string) (door sourcingDoor) {
	send := func(args ...string) (string, error) {
		args = append(args, strings.Fields(flags+" --json --addr "+strings.Join(c.Addrs(), ","))...)
		r := larch(c.t, "", args...)
		if r.err != nil {
			return "", errors.New(r.stderr)
		}
		return r.stdout, nil
	}
	door.source = func(cart string, version int64, words string) (held []client.Line, _ error) {
		head := []string{"cart", "source", cart, fmt.Sprint(version), "--ttl", sourcingTTL.String()}
		text, err := send(append(head, strings.Fields(words)...)...)
		if err != nil {
			return nil, err
		}
		var out struct {
			Lines []struct {
				Key string
				Qty int64
			}
		}
		err = json.Unmarshal([]byte(text), &out)
		for _, l := range out.Lines {
			held = append(held, client.Line{Key: l.Key, Quantity: l.Qty})
		}
		return held, err
	}
	door.list = func(start, end string, limit int) (carts []client.Line, _ error) {
		text, err := send("cart", "list", start, end, "--limit", fmt.Sprint(limit))
		for line := range strings.Lines(text) {
			var cart struct {
				Name    string
				Version int64
				Left    int64 `json:"ms_left"`
			}
			err = errors.Join(err, json.Unmarshal([]byte(line), &cart))
			c.checkLeft(cart.Name, cart.Left)
			carts = append(carts, client.Line{Key: cart.Name, Quantity: cart.Version})
		}
		return carts, err
	}
	return door
}

var isIndefinite = regexp.MustCompile(`TRYAGAIN|UNKNOWN|try again|outcome is unknown`).MatchString

// definitely repeats a call through a door until it has a definite answer, and returns that or its error as text.
func (c *cluster) definitely(call func() ([]client.Line, error)) (answer string) {
	c.t.Helper()
	eventually(c.t, func() error {
		lines, err := call()
		if answer = fmt.Sprint(lines); err != nil {
			if answer = err.Error(); isIndefinite(answer) {
				return err
			}
		}
		return nil
	})
	return answer
}

// tryDoor runs lines of the form "SOURCE cart version lines -> answer" and "LIST start end limit -> answer", in which
// an empty bound is a dash. An answer in brackets must be exact, and any other must be in the text of an error.
// All other lines go to script.
func (c *cluster) tryDoor(door sourcingDoor, script string) {
	c.t.Helper()
	for line := range strings.Lines(script) {
		ask, want, _ := strings.Cut(strings.TrimSpace(line), " -> ")
		words, got := strings.Fields(ask), ""
		switch {
		case strings.HasPrefix(ask, "SOURCE "):
			version, _ := strconv.ParseInt(words[2], 10, 64)
			got = c.definitely(func() ([]client.Line, error) {
				return door.source(words[1], version, strings.Join(words[3:], " "))
			})
		case strings.HasPrefix(ask, "LIST "):
			limit, _ := strconv.Atoi(words[3])
			got = c.definitely(func() ([]client.Line, error) {
				return door.list(strings.Trim(words[1], "-"), strings.Trim(words[2], "-"), limit)
			})
		default:
			c.script(line)
			continue
		}
		if got != want && (strings.HasPrefix(want, "[") || !strings.Contains(got, want)) {
			c.t.Errorf("%.200s: got %.200s, want %.200s", ask, got, want)
		}
	}
}
