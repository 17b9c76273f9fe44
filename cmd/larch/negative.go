package main

import (
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

var negativeNumber = regexp.MustCompile(`^-[0-9]+$`)

// allowNegatives lets `larch stock add KEY -3 --json` mean what it says, where kong
// would see a flag named 3. From the first such number on, it moves arguments behind a "--".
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
	for i, arg := range args {
		isValue := i > 0 && takesValue[args[i-1]]
		if !isValue && (negativeNumber.MatchString(arg) || back != nil && !strings.HasPrefix(arg, "--")) {
			back = append(back, arg)
		} else {
			front = append(front, arg)
		}
	}
	if back == nil {
		return args
	}
	return slices.Concat(front, []string{"--"}, back)
}
