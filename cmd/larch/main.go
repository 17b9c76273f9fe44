// Command larch runs a Larch node, and operates and uses a cluster of them.
//
// Each verb lives in a file of its own and registers itself there. A verb is a
// struct of flags with a Run method, which may ask for a context.Context that
// ends at the first SIGINT or SIGTERM. A second signal ends the process.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"reflect"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/larchkv/larch/internal/base/ticks"
)

// A group is a heading in the help. The verbs are listed in the groups' order.
type group int

const (
	running group = iota
	operating
	using
	measuring
)

var groupTitles = [...]string{
	running:   "Run Larch:",
	operating: "Operate a cluster:",
	using:     "Read and write:",
	measuring: "Measure and test:",
}

type verb struct {
	group      group
	name, help string
	flags      any
}

var verbs []verb

// register adds a verb. flags points to the struct that kong fills in and runs.
func register(g group, name, help string, flags any) {
	verbs = append(verbs, verb{g, name, help, flags})
}

func newParser() *kong.Kong {
	options := []kong.Option{
		kong.Name("larch"),
		kong.Description("Larch is a replicated key-value store for stock counts and reservations."),
		kong.DefaultEnvars("LARCH"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.ShortUsageOnError(),
		kong.WithHyphenPrefixedParameters(true),
		kong.KindMapper(reflect.String, kong.MapperFunc(verbatim)),
		kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(duration)),
	}
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decimal)))
	}
	slices.SortStableFunc(verbs, func(a, b verb) int { return cmp.Compare(a.group, b.group) })
	for _, v := range verbs {
		options = append(options, kong.DynamicCommand(v.name, v.help, groupTitles[v.group], v.flags))
	}
	return kong.Must(&commandLine{}, options...)
}

// verbatim takes an argument's bytes as they are. Kong's own way is through
// JSON, which would turn different keys that are not UTF-8 into the same one.
func verbatim(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("string")
	if err == nil {
		target.SetString(token.String())
	}
	return err
}

// decimal reads an integer in base ten. Kong's own way would take 0100 for 64.
func decimal(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("int")
	if err != nil {
		return err
	}
	text, bits := token.String(), target.Type().Bits()
	if target.CanInt() {
		var n int64
		n, err = strconv.ParseInt(text, 10, bits)
		target.SetInt(n)
	} else {
		var n uint64
		n, err = strconv.ParseUint(text, 10, bits)
		target.SetUint(n)
	}
	if err != nil {
		return fmt.Errorf("%q is not a decimal %s", text, target.Kind())
	}
	return nil
}

// duration reads a time with its unit. Kong's own way has no days, in which ttls and id windows are counted.
func duration(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("duration")
	if err != nil {
		return err
	}
	d, err := ticks.ParseDuration("the value", token.String())
	target.SetInt(int64(d))
	return err
}

// verbOf returns the struct of the verb's flags.
func verbOf(chosen *kong.Context) any { return chosen.Selected().Target.Addr().Interface() }

// run runs a verb, unless its environment has a misspelt setting.
func run(chosen *kong.Context) error {
	found, err := checkEnvironment(chosen, os.Environ())
	if err != nil {
		return err
	}
	if verb, logs := verbOf(chosen).(ownLog); logs {
		verb.logLater(found)
	} else {
		for _, warning := range found {
			fmt.Fprintln(os.Stderr, "larch:", warning)
		}
	}
	return chosen.Run()
}

func main() {
	args := os.Args[1:]
	if len(args) == 0 {
		args = []string{"--help"}
	}
	parser := newParser()
	chosen, err := parse(parser, args)
	parser.FatalIfErrorf(err)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	chosen.BindTo(ctx, (*context.Context)(nil))
	if err := cmp.Or(run(chosen), stdout.err); err != nil {
		// A node that has failed must end, so that it can be started again, though nobody may be reading its log.
		if _, logs := verbOf(chosen).(ownLog); logs {
			time.AfterFunc(logFlushLimit, func() { os.Exit(1) })
		}
		fmt.Fprintln(os.Stderr, "larch:", withoutProgramName(err))
		os.Exit(exitStatus(err))
	}
}
