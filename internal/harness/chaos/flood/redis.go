package flood

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/redcon"
)

// bufferBytes is all that a connection has in memory, so that a flood costs its sender little.
const bufferBytes = 64 << 10

func (c *crowd) overRedis(ctx context.Context, addr string, first int) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if c.Kind == RedisDeaf || c.Kind == RedisHalf {
		c.send(conn, first)
		<-ctx.Done()
		return nil
	}
	in := bufio.NewReaderSize(conn, bufferBytes)
	return c.rounds(ctx, func() error {
		go c.send(conn, first) // if it fails, so does the reading
		waitedLong := false
		for i := range c.Depth {
			began := time.Now()
			err := c.receive(in, first+i)
			waitedLong = waitedLong || time.Since(began) >= longWait
			switch {
			case err == nil:
				c.served.Add(1)
			case err != errRefused:
				return err
			case !waitedLong:
				c.hasty.Add(1)
				fallthrough
			default:
				c.refused.Add(1)
			}
		}
		return nil
	})
}

func (c *crowd) send(conn net.Conn, first int) {
	var out net.Buffers
	for i := first; i < first+c.Depth; i++ {
		words := []string{"GET", c.key(i)}
		switch value := c.values[i%Keys]; c.Kind {
		case RedisSet, RedisHalf:
			out = append(out, fmt.Appendf(nil, "*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$%d\r\n", len(c.key(i)), c.key(i), len(value)))
			if c.Kind == RedisHalf {
				out = append(out, value[:len(value)/2])
				out.WriteTo(conn)
				return
			}
			out = append(out, value, []byte("\r\n"))
			continue
		case RedisMGet:
			words = []string{"MGET"}
			for key := range Keys {
				words = append(words, c.key(key))
			}
		case RedisRange:
			words = []string{"RANGE", c.key(0), c.key(Keys-1) + "\x00"}
		}
		out = append(out, redcon.AppendAny(nil, words))
	}
	out.WriteTo(conn)
}

func (c *crowd) receive(in *bufio.Reader, key int) error {
	line, err := in.ReadString('\n')
	switch {
	case err != nil:
	case strings.HasPrefix(line, "-TRYAGAIN"), strings.HasPrefix(line, "-UNKNOWN"), strings.HasPrefix(line, "-STALE"):
		return errRefused
	case c.Kind == RedisGet:
		err = c.receiveValue(in, line, key)
	case c.Kind != RedisSet && line == fmt.Sprintf("*%d\r\n", Keys):
		err = c.receiveAll(in)
	case c.Kind != RedisSet || line != "+OK\r\n":
		err = fmt.Errorf("%w: %s gave %q", ErrWrong, c.Kind, line)
	}
	return err
}

func (c *crowd) receiveAll(in *bufio.Reader) (err error) {
	lines := 1
	if c.Kind == RedisRange {
		lines += 3 // the pair's, and the key's two
	}
	for key := 0; key < Keys && err == nil; key++ {
		var line string
		for i := 0; i < lines && err == nil; i++ {
			line, err = in.ReadString('\n')
		}
		if err == nil {
			err = c.receiveValue(in, line, key)
		}
	}
	return err
}

func (c *crowd) receiveValue(in *bufio.Reader, header string, key int) error {
	size, err := strconv.Atoi(strings.TrimSpace(strings.TrimPrefix(header, "$")))
	if err != nil || size != c.Bytes {
		return fmt.Errorf("%w: %s gave %q for %s", ErrWrong, c.Kind, header, c.key(key))
	}
	for left := size; left > 0; {
		part, err := in.Peek(min(left, bufferBytes))
		if err == nil {
			err = c.check(key, part, size)
		}
		if err != nil {
			return err
		}
		left -= len(part)
		in.Discard(len(part))
	}
	_, err = io.CopyN(io.Discard, in, 2)
	return err
}
