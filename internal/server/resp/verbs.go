package resp

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/larchkv/larch/internal/base/command"
)

// verb is a Redis command that the port knows.
type verb struct {
	name     string // its key in the table
	usage    string // its arguments
	min, max int    // how many

	// A verb on keys has parse, which gives a task its parts, and render.
	parse  func(t *task, args []string) error
	render func([]byte, *task) []byte
	counts bool // it changes a count without an id, and so needs Config.PlainCounters
	writes bool
	rank   command.Rank
	values bool // its reply has values, which may be large
	// reservesCart says that its first arguments are a cart and the version that it is to have.
	reservesCart bool
	// Any other has local, which returns the reply. Its errors begin with their code. It keeps no argument.
	local func(c *conn, args []string) ([]byte, error)
	open  bool // it needs no authentication
	// vouched says that its reply waits for a second node's word on the token, as those on keys do on their way.
	vouched bool
}

const many = maxArguments

var verbs map[string]*verb

// The table is filled here because COMMAND refers to it.
func init() {
	verbs = map[string]*verb{
		"STOCK.GET":     {usage: "key [SHORT]", min: 1, max: 2, parse: parseStockGet, render: renderCounts},
		"STOCK.MGET":    {usage: "key [key ...]", min: 1, max: many, parse: eachKey(command.StockGet), render: renderStocks},
		"STOCK.STATUS":  {usage: "key name", min: 2, max: 2, parse: keyAndID(command.StockStatus), render: renderStatus},
		"STOCK.ADJUST":  {usage: "name key delta [key delta ...]", min: 3, max: many, parse: parseAdjust, render: renderOK},
		"STOCK.ADD":     {usage: "key delta id [FORCE]", min: 3, max: 4, parse: parseStockAdd, render: renderNumber},
		"STOCK.SET":     {usage: "key count id [IFEQ expected] [FORCE]", min: 3, max: 6, parse: parseStockSet, render: renderOK},
		"STOCK.DEL":     {usage: "key id", min: 2, max: 2, parse: keyAndID(command.StockDel), render: renderOK},
		"STOCK.RESERVE": {usage: "key hold qty ttl_ms", min: 4, max: 4, parse: parseReserve, render: renderNumber},
		"STOCK.EXTEND":  {usage: "key hold ttl_ms", min: 3, max: 3, parse: parseExtend, render: renderOK},
		"STOCK.COMMIT":  {usage: "key hold", min: 2, max: 2, parse: keyAndID(command.Commit), render: renderOK},
		"STOCK.RELEASE": {usage: "key hold", min: 2, max: 2, parse: keyAndID(command.Release), render: renderOK},
		"STOCK.HOLDS":   {usage: "key [AFTER hold] [LIMIT n]", min: 1, max: 5, parse: parseHolds, render: renderHolds},
		"STOCK.HISTORY": {usage: "key [AFTER time] [LIMIT n]", min: 1, max: 5, parse: parseHistory, render: renderEvents},

		"FEED.START": {usage: "start end", min: 2, max: 2, parse: parseFeedStart, render: renderCursor},
		"FEED.READ": {
			usage: "cursor [LIMIT n] [WAIT ms] [CROSSES n]", min: 1, max: 7, parse: parseFeedRead, render: renderFeed,
		},

		"CART.RESERVE": {usage: "cart version ttl_ms [key qty ...]", min: 3, max: many, parse: parseCart, render: renderOK},
		"CART.SOURCE":  {usage: sourceUsage, min: 3, max: many, parse: parseSource, render: renderAllocation},
		"CART.EXTEND":  {usage: "cart ttl_ms", min: 2, max: 2, parse: parseCartExtend, render: renderOK},
		"CART.COMMIT":  {usage: "cart version [key qty ...]", min: 2, max: many, parse: parseCommit, render: renderOK},
		"CART.SELL":    {usage: "cart version key qty [key qty ...]", min: 4, max: many, parse: parseSell, render: renderOK},
		"CART.RELEASE": {usage: "cart", min: 1, max: 1, parse: eachKey(command.CartRelease), render: renderOK},
		"CART.GET":     {usage: "cart", min: 1, max: 1, parse: eachKey(command.CartGet), render: renderCart},
		"CART.LIST":    {usage: "start end [LIMIT n]", min: 2, max: 4, parse: parseCartList, render: renderHolds},

		"GET":    {usage: "key", min: 1, max: 1, parse: eachKey(command.Get), render: renderValue},
		"MGET":   {usage: "key [key ...]", min: 1, max: many, parse: eachKey(command.Get), render: renderValues},
		"EXISTS": {usage: "key [key ...]", min: 1, max: many, parse: eachKey(command.Exists), render: renderFound},
		"DEL":    {usage: "key [key ...]", min: 1, max: many, parse: parseDel, render: renderFound},
		"SET":    {usage: "key value [NX | XX | IFEQ value]", min: 2, max: many, parse: parseSet, render: renderStored},
		"SETNX":  {usage: "key value", min: 2, max: 2, parse: parseSetNX, render: renderFound},
		"INCR":   {usage: "key", min: 1, max: 1, parse: increment(1), render: renderNumber, counts: true},
		"DECR":   {usage: "key", min: 1, max: 1, parse: increment(-1), render: renderNumber, counts: true},
		"INCRBY": {usage: "key increment", min: 2, max: 2, parse: increment(1), render: renderNumber, counts: true},
		"DECRBY": {usage: "key decrement", min: 2, max: 2, parse: increment(-1), render: renderNumber, counts: true},
		"RANGE":  {usage: "start end [LIMIT n]", min: 2, max: 4, parse: parseRange, render: renderRows},

		"HELLO":   {usage: "[2 | 3 [AUTH user token] [SETNAME name]]", max: 6, local: (*conn).hello, open: true},
		"AUTH":    {usage: "[user] token", min: 1, max: 2, local: (*conn).auth, open: true},
		"QUIT":    {max: many, local: (*conn).quit, open: true},
		"PING":    {usage: "[message]", max: 1, local: (*conn).ping, vouched: true},
		"ECHO":    {usage: "message", min: 1, max: 1, local: (*conn).ping, vouched: true},
		"INFO":    {usage: "[section ...]", max: many, local: (*conn).info, vouched: true},
		"SELECT":  {usage: "0", min: 1, max: 1, local: (*conn).selectDatabase},
		"CLIENT":  {usage: clientUsage, min: 1, max: many, local: (*conn).client},
		"SLOWLOG": {usage: "GET [count] | LEN | RESET", min: 1, max: 2, local: (*conn).slowLog},
		"CONFIG":  {usage: "GET pattern [pattern ...]", min: 2, max: many, local: (*conn).config},
		"COMMAND": {usage: "[COUNT | LIST | INFO [name ...] | DOCS]", max: many, local: (*conn).commands},
		"CLUSTER": {max: many, local: (*conn).cluster},
	}
	reads := []string{
		"STOCK.GET", "STOCK.MGET", "STOCK.HOLDS", "STOCK.STATUS", "STOCK.HISTORY", "CART.GET", "CART.LIST",
		"FEED.START", "FEED.READ", "GET", "MGET", "EXISTS", "RANGE",
	}
	for name, v := range verbs {
		v.name, v.writes = name, v.parse != nil && !slices.Contains(reads, name)
	}
	for name, op := range map[string]command.Op{
		"STOCK.RESERVE": command.Reserve, "STOCK.EXTEND": command.Extend,
		"STOCK.COMMIT": command.Commit, "STOCK.RELEASE": command.Release,
		"CART.RESERVE": command.CartReserve, "CART.SOURCE": command.CartSource, "CART.EXTEND": command.CartExtend,
		"CART.COMMIT": command.CartCommit, "CART.SELL": command.CartSell, "CART.RELEASE": command.CartRelease,
		"CART.GET": command.CartGet, "GET": command.Get, "MGET": command.Get,
	} {
		v := verbs[name]
		v.rank, v.values, v.reservesCart = op.Rank(), op.GetsValue(), op.Reserves()
	}
	verbList = listVerbs()
}

// longestVerb is more than the length of any name in the table.
const longestVerb = 16

func findVerb(name string) *verb {
	if len(name) > longestVerb {
		return nil
	}
	var upper [longestVerb]byte
	for i := range len(name) {
		upper[i] = name[i]
		if 'a' <= name[i] && name[i] <= 'z' {
			upper[i] -= 'a' - 'A'
		}
	}
	return verbs[string(upper[:len(name)])]
}

// errSyntax is answered with the verb's usage.
var errSyntax = errors.New("syntax error")

// integer accepts, like Redis, only the one way of writing each number.
func integer(text, what string) (int64, error) {
	digits := strings.TrimPrefix(text, "-")
	canonical := text == "0" || digits != "" && digits[0] >= '1'
	if canonical && len(text) <= len("-9223372036854775808") {
		if n, err := strconv.ParseInt(text, 10, 64); err == nil {
			return n, nil
		}
	}
	return 0, fmt.Errorf("%s is not an integer or out of range", what)
}

func eachKey(op command.Op) func(*task, []string) error {
	return func(t *task, keys []string) error {
		if len(keys) > 1 {
			t.parts = make([]part, 0, len(keys))
		}
		for _, key := range keys {
			t.add(key, command.Command{Op: op})
		}
		return nil
	}
}

func parseSet(t *task, args []string) error {
	c := command.Command{Op: command.Set, Value: args[1]}
	options := args[2:]
	only := func(flag string) bool { // Redis lets it be repeated
		return !slices.ContainsFunc(options, func(option string) bool { return !strings.EqualFold(option, flag) })
	}
	switch {
	case len(options) == 0:
	case only("NX"):
		c.If = command.IfAbsent
	case only("XX"):
		c.If = command.IfPresent
	case len(options) == 2 && strings.EqualFold(options[0], "IFEQ"):
		c.If, c.Expect = command.IfEqual, options[1]
	default:
		return errSyntax
	}
	t.add(args[0], c)
	return nil
}

func parseSetNX(t *task, args []string) error {
	t.add(args[0], command.Command{Op: command.Set, Value: args[1], If: command.IfAbsent})
	return nil
}

func increment(sign int64) func(*task, []string) error {
	return func(t *task, args []string) (err error) {
		by := int64(1)
		if len(args) > 1 {
			by, err = integer(args[1], "value")
		}
		if sign < 0 && by == math.MinInt64 {
			return errors.New("decrement would overflow")
		}
		t.add(args[0], command.Command{Op: command.Incr, N: sign * by})
		return err
	}
}

func parseStockGet(t *task, args []string) error {
	if len(args) > 1 {
		if !strings.EqualFold(args[1], "SHORT") {
			return errSyntax
		}
		t.render = renderShortfall
	}
	t.add(args[0], command.Command{Op: command.StockGet})
	return nil
}

// cutForce takes a last FORCE from the arguments of an add or a stock-take.
// It is never an id: a till that forgot its own would have all its sales but the first taken for repeats.
func cutForce(args []string) (rest []string, force bool) {
	if last := len(args) - 1; strings.EqualFold(args[last], "FORCE") {
		return args[:last], true
	}
	return args, false
}

func parseStockAdd(t *task, args []string) error {
	args, force := cutForce(args)
	if len(args) != 3 {
		return errSyntax
	}
	delta, err := integer(args[1], "the delta")
	t.add(args[0], command.Command{Op: command.StockAdd, N: delta, ID: args[2], Force: force})
	return err
}

func parseStockSet(t *task, args []string) (err error) {
	args, force := cutForce(args)
	if len(args) < 3 {
		return errSyntax
	}
	c := command.Command{Op: command.StockSet, ID: args[2], Force: force}
	c.N, err = integer(args[1], "the count")
	if err == nil && len(args) > 3 {
		if len(args) != 5 || !strings.EqualFold(args[3], "IFEQ") {
			return errSyntax
		}
		c.If = command.IfEqual
		c.M, err = integer(args[4], "the expected count")
	}
	t.add(args[0], c)
	return err
}

func parseReserve(t *task, args []string) (err error) {
	c := command.Command{Op: command.Reserve, ID: args[1]}
	c.N, err = integer(args[2], "the quantity")
	if err == nil {
		c.M, err = integer(args[3], "the ttl")
	}
	t.add(args[0], c)
	return err
}

func parseExtend(t *task, args []string) error {
	ttl, err := integer(args[2], "the ttl")
	t.add(args[0], command.Command{Op: command.Extend, ID: args[1], M: ttl})
	return err
}

func keyAndID(op command.Op) func(*task, []string) error {
	return func(t *task, args []string) error {
		t.add(args[0], command.Command{Op: op, ID: args[1]})
		return nil
	}
}

func parseHolds(t *task, args []string) error {
	return parseListing(t, args[0], command.Command{Op: command.Holds}, args[1:])
}

func parseRange(t *task, args []string) error {
	return parseListing(t, args[0], command.Command{Op: command.Scan, End: args[1]}, args[2:])
}

// parseCartList asks for items of a name and two numbers, which are rendered as those of holds are.
func parseCartList(t *task, args []string) error {
	return parseListing(t, args[0], command.Command{Op: command.CartScan, End: args[1]}, args[2:])
}

func parseListing(t *task, key string, c command.Command, options []string) (err error) {
	c.N = math.MaxInt64
	for ; len(options) > 0 && err == nil; options = options[2:] {
		switch {
		case len(options) > 1 && strings.EqualFold(options[0], "LIMIT"):
			c.N, err = integer(options[1], "the limit")
		case len(options) > 1 && strings.EqualFold(options[0], "AFTER") && c.Op == command.Holds:
			c.ID = options[1]
		default:
			return errSyntax
		}
	}
	t.add(key, c)
	return err
}
