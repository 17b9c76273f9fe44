package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

var switchValues = []string{"true", "false", "yes", "no", "y", "n", "on", "off", "1", "0"}

// parse reads a command line. It refuses the likes of `--force true` where that word would be the id,
// and every later change a repeat of the first.
func parse(parser *kong.Kong, args []string) (*kong.Context, error) {
	chosen, err := parser.Parse(allowNegatives(parser.Model, args))
	if err != nil {
		return nil, err
	}
	verb, hasID := verbOf(chosen).(interface{ id() string })
	if !hasID || !slices.Contains(switchValues, strings.ToLower(verb.id())) {
		return chosen, nil
	}
	for _, flag := range chosen.Flags() {
		for i, arg := range args[1:] {
			if flag.IsBool() && args[i] == "--"+flag.Name && arg == verb.id() {
				return nil, fmt.Errorf("--%s takes no separate value; if %q is the id, put the flag last", flag.Name, arg)
			}
		}
	}
	return chosen, nil
}

var negativeNumber = regexp.MustCompile(`^-[0-9]+$`)

// allowNegatives lets `larch stock add KEY -3 --json` mean what it says, where kong
// would see a flag named 3. If there is such a number, it moves all the verb's arguments behind a "--",
// since kong would end a list of them at one in its middle.
func allowNegatives(app *kong.Application, args []string) []string {
	if slices.Contains(args, "--") {
		return args
	}
	takesValue := map[string]bool{}
	_ = kong.Visit(app, func(node kong.Visitable, next kong.Next) error {
		if flag, ok := node.(*kong.Flag); ok && !flag.IsBool() {
			takesValue["--"+flag.Name] = true
		}
		return next(nil)
	})
	var front, back []string
	verb := app.Node
	for i, arg := range args {
		isValue := i > 0 && takesValue[args[i-1]]
		child := slices.IndexFunc(verb.Children, func(n *kong.Node) bool { return n.Name == arg })
		switch {
		case isValue || strings.HasPrefix(arg, "--") || arg == "-h":
			front = append(front, arg)
		case child >= 0:
			front, verb = append(front, arg), verb.Children[child]
		default:
			back = append(back, arg)
		}
	}
	if !slices.ContainsFunc(back, negativeNumber.MatchString) {
		return args
	}
	return slices.Concat(front, []string{"--"}, back)
}
