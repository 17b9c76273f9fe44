package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// Each of some stores has the last of one product. A shopper in each wants them all, under a name in that store's
// range.
func TestOfRivalCartsExactlyOneIsFilled(t *testing.T) {
	lines := func(keys []string, quantity int64) (encoded []byte) {
		for _, key := range keys {
			encoded = command.AppendLines(encoded, command.Line{Key: key, Quantity: quantity})
		}
		return encoded
	}
	for kind, order := range map[string]func(keys []string) command.Command{
		"reserve": func(keys []string) command.Command {
			return command.Command{Op: command.CartReserve, N: 1, M: 60_000, Value: string(lines(keys, 1))}
		},
		"source": func(keys []string) command.Command {
			all := command.SourceLine{Quantity: int64(len(keys)), Min: int64(len(keys)), Keys: keys}
			return command.Command{Op: command.CartSource, N: 1, M: 60_000, Value: string(command.AppendSourceLines(nil, all))}
		},
		"adjust": func(keys []string) command.Command {
			return command.Command{Op: command.StockAdjust, Value: string(lines(keys, -1))}
		},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 1)
			for race := range 60 {
				var keys []string
				for store := range 2 + race%4 {
					keys = append(keys, fmt.Sprintf("%d/product%d", store, race))
					delivery := []command.Command{{Op: command.StockAdd, ID: "1", N: 1}}
					expectOne(t, c, command.Request{Key: keys[store], Commands: delivery})
				}
				var answers []string
				for store := range keys {
					name, ownFirst := fmt.Sprintf("%d/cart%d", store, race), slices.Concat(keys[store:], keys[:store])
					c.client.Submit([]*command.Call{{
						Request: command.Request{Key: name, Commands: []command.Command{order(ownFirst)}},
						Caller: command.CallerFunc(func(call *command.Call) {
							if call.Status != command.Done {
								c.Failf("race %d: %v", race, call.Status)
							} else if answers = append(answers, "refused"); call.Results[0].Code == command.OK {
								answers[len(answers)-1] = "filled"
							}
						}),
					}})
				}
				c.Require("all are answered", 10*time.Second, func() bool { return len(answers) == len(keys) })
				if slices.Sort(answers); c.Failure() != nil || answers[0] != "filled" || answers[1] != "refused" {
					t.Fatalf("race %d: %v", race, answers)
				}
			}
		})
	}
}
