package resp

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/redcon"

	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/sys/resident"
)

// This file has what the port tells clients and tools about itself, and about the commands of Redis that it lacks.

// info has the fields that libraries and redis-cli --stat look for. Its figures are this node's own. It has no
// Keyspace section, since no node knows how many keys the cluster has.
func (c *conn) info(wanted []string) ([]byte, error) {
	type field struct {
		name  string
		value any
	}
	type section struct {
		name   string
		fields []field
	}
	s, node := c.server, c.server.node.Load()
	heard := node.Ticks()
	sections := []section{
		{"Server", []field{
			{"redis_version", redisVersion}, {"redis_mode", "standalone"}, {"larch_version", s.cfg.Version},
			{"uptime_in_seconds", int64(time.Since(s.started).Seconds())},
			{"larch_cluster_id", fmt.Sprintf("%x", node.Cluster)},
			{"larch_id_window_ms", heard.Window.Milliseconds()}, {"larch_tick", uint64(heard.Now)},
		}},
		{"Clients", []field{
			{"connected_clients", s.Connections()}, {"maxclients", s.cfg.MaxConnections}, {"blocked_clients", 0},
		}},
		{"Memory", []field{{"used_memory", resident.Bytes()}}},
		{"Persistence", []field{{"loading", 0}, {"rdb_bgsave_in_progress", 0}, {"aof_rewrite_in_progress", 0}}},
		{"Stats", []field{
			{"total_connections_received", s.accepted.Load()}, {"total_commands_processed", s.commands.Load()},
			{"rejected_connections", s.TurnedAway()},
		}},
		{"Replication", []field{{"role", "master"}}},
		{"Cluster", []field{{"cluster_enabled", 0}}},
	}
	if containsFold(wanted, "nodes") { // only on request, since the list can be long
		sections = append(sections, section{"Nodes", []field{{"larch_nodes", strings.Join(node.Addresses(), ",")}}})
	}
	var shown []string
	for _, section := range sections {
		if len(wanted) == 0 || containsFold(wanted, section.name, "all", "default", "everything") {
			text := fmt.Appendf(nil, "# %s\r\n", section.name)
			for _, f := range section.fields {
				text = fmt.Appendf(text, "%s:%v\r\n", f.name, f.value)
			}
			shown = append(shown, string(text))
		}
	}
	return appendVerbatim(nil, strings.Join(shown, "\r\n"), c.resp3), nil
}

func (c *conn) commands(args []string) ([]byte, error) {
	switch {
	case len(args) == 0, len(args) == 1 && strings.EqualFold(args[0], "INFO"):
		return verbList, nil
	case strings.EqualFold(args[0], "INFO") && len(args) <= 1+len(verbs): // which bounds the reply
		return describeVerbs(args[1:], c.resp3), nil
	case strings.EqualFold(args[0], "LIST") && len(args) == 1:
		return appendTexts(redcon.AppendArray(nil, len(verbs)), verbNames()...), nil
	case strings.EqualFold(args[0], "COUNT"):
		return redcon.AppendInt(nil, int64(len(verbs))), nil
	case strings.EqualFold(args[0], "DOCS"):
		return appendMap(nil, 0, c.resp3), nil
	}
	return nil, errSyntax
}

// verbList is the reply to COMMAND. It is shared like ok, since to make it costs far more than to ask.
var verbList []byte

func listVerbs() []byte { return describeVerbs(verbNames(), false) }

func verbNames() []string {
	names := slices.Sorted(maps.Keys(verbs))
	for i, name := range names {
		names[i] = strings.ToLower(name)
	}
	return names
}

// describeVerbs gives each verb the ten fields that Redis 7 does, since libraries index them without looking.
func describeVerbs(names []string, resp3 bool) []byte {
	const fields, emptyList = 10, "*0\r\n"
	b := redcon.AppendArray(nil, len(names))
	for _, name := range names {
		v := findVerb(name)
		if v == nil {
			b = appendNull(b, resp3)
			continue
		}
		b = redcon.AppendInt(appendTexts(redcon.AppendArray(b, fields), strings.ToLower(name)), v.arity())
		b = append(b, emptyList...) // flags
		for _, position := range v.keyPositions() {
			b = redcon.AppendInt(b, position)
		}
		b = append(b, strings.Repeat(emptyList, 4)...) // categories, tips, key specifications and subcommands
	}
	return b
}

// arity counts a command's words. As in Redis, it is negative if there may be more.
func (v *verb) arity() int64 {
	if v.max > v.min {
		return -int64(v.min + 1)
	}
	return int64(v.min + 1)
}

// keyPositions returns the places of a command's first and last keys, and the step between its keys.
func (v *verb) keyPositions() [3]int64 {
	switch {
	case strings.HasPrefix(v.usage, "key [key"):
		return [3]int64{1, -1, 1}
	case strings.HasPrefix(v.usage, "key"):
		return [3]int64{1, 1, 1}
	}
	return [3]int64{}
}

const notACluster = "any Larch node answers for every key, so turn your client's cluster mode off and give it one address"

// cluster begins with the words by which clients recognise a server that needs no redirections.
func (c *conn) cluster([]string) ([]byte, error) {
	return nil, errors.New("ERR This instance has cluster support disabled; " + notACluster)
}

// unknownCommand words the refusal of a command that Larch lacks, and names what takes its place.
func unknownCommand(name string) string {
	if auth.LooksLikeToken(name) { // programs log their errors
		return "ERR unknown command, which looks like a token; send that with AUTH"
	}
	advice := "COMMAND lists those that Larch has"
	switch strings.ToUpper(name[:min(len(name), longestVerb)]) {
	case "SCAN", "KEYS":
		advice = "list keys in order with RANGE start end [LIMIT n]"
	case "READONLY", "READWRITE", "ASKING":
		advice = notACluster
	}
	return fmt.Sprintf("ERR unknown command '%.32s'; %s", name, advice)
}
