package command

import (
	"fmt"
	"strings"
	"testing"
)

func loadOf(key, end string, keys ...string) *Request {
	var rows []byte
	for _, k := range keys {
		rows = AppendLoadRow(rows, k, 1)
	}
	return &Request{Key: key, Commands: []Command{{Op: StockLoad, ID: "i", Value: string(rows), End: end}}}
}

// Tokens are checked against a load's first and last keys, so no row may lie outside them.
func TestALoadKeepsToItsBounds(t *testing.T) {
	var many []string
	for i := range MaxLoadRows + 1 {
		many = append(many, fmt.Sprintf("%04d", i))
	}
	if err := loadOf(many[1], many[MaxLoadRows], many[1:]...).Validate(); err != nil {
		t.Error(err)
	}
	long := strings.Repeat("b", MaxKeyBytes+1)
	cut, negative, accompanied := loadOf("a", "a", "a"), loadOf("a", "b", "a"), loadOf("a", "a", "a")
	cut.Commands[0].Value += "\x05b"
	negative.Commands[0].Value += string(AppendLoadRow(nil, "b", -1))
	accompanied.Commands = append(accompanied.Commands, Command{Op: StockGet})
	for i, q := range []*Request{
		loadOf("a", ""), loadOf("a", "a"), loadOf("b", "c", "a", "c"), loadOf("a", "b", "a", "c"), loadOf("a", "b", "a", "z", "b"),
		loadOf("a", "a", "a", "a"), loadOf("a", long, "a", long), loadOf(many[0], many[MaxLoadRows], many...), cut, negative, accompanied,
	} {
		if q.Validate() == nil {
			t.Errorf("load %d was let through", i)
		}
	}
}
