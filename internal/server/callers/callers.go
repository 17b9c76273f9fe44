// Package callers is what a node can tell an operator about those who call it: who is connected, and what was slow.
//
// All three APIs report here, and CLIENT LIST, SLOWLOG and /debug/slow show the result. The package is told the name of
// a token and never the token, and of a command only its verb and first key. So it has no secret or value to show.
package callers

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/auth"
)

// API names the way by which a client has come.
type API string

// These are the APIs of a node.
const (
	Redis API = "redis"
	GRPC  API = "grpc"
	Go    API = "go"
)

// Board has a node's clients and its slow log. The zero Board is ready for use.
type Board struct {
	Slow SlowLog

	mu      sync.Mutex
	clients map[int64]*Client // the ports bound their number
	lastID  int64
}

// Client is one connection.
type Client struct {
	board *Board
	mu    sync.Mutex
	info  Info
}

// Info describes a connection.
type Info struct {
	// These never change.
	ID            int64
	API           API
	Remote, Local net.Addr
	Opened        time.Time

	Label
	Token      string // the name of the one that it used last, if any
	Commands   int64  // how many it has sent
	LastVerb   string
	LastActive time.Time
}

// Label is what a Redis client has said of itself.
type Label struct {
	Name, Library, LibraryVersion string
}

// Open lists a connection until its Client is closed.
func (b *Board) Open(api API, socket net.Conn) *Client {
	now := time.Now()
	c := &Client{board: b, info: Info{
		API: api, Remote: socket.RemoteAddr(), Local: socket.LocalAddr(), Opened: now, LastActive: now,
	}}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.clients == nil {
		b.clients = map[int64]*Client{}
	}
	b.lastID++
	c.info.ID, b.clients[b.lastID] = b.lastID, c
	return c
}

// Clients describes the open connections, the oldest first.
func (b *Board) Clients() []Info {
	b.mu.Lock()
	clients := slices.Collect(maps.Values(b.clients))
	b.mu.Unlock()
	infos := make([]Info, len(clients))
	for i, c := range clients {
		infos[i] = c.Info()
	}
	slices.SortFunc(infos, func(a, b Info) int { return cmp.Compare(a.ID, b.ID) })
	return infos
}

// Close takes c off its Board.
func (c *Client) Close() {
	c.board.mu.Lock()
	defer c.board.mu.Unlock()
	delete(c.board.clients, c.info.ID)
}

// Info describes c as it is now.
func (c *Client) Info() Info {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.info
}

// SetLabel replaces what c has said of itself.
func (c *Client) SetLabel(l Label) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.info.Label = l
}

// NoteCommands counts some commands that c has sent together, and takes the verb and the credential of the last.
func (c *Client) NoteCommands(now time.Time, commands int, verb string, by command.Credential) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.info.Commands += int64(commands)
	c.info.LastActive, c.info.LastVerb, c.info.Token = now, verb, tokenName(by)
}

func tokenName(by command.Credential) string { return strings.TrimPrefix(by.Record, auth.RecordPrefix) }
