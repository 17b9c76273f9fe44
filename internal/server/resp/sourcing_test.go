package resp

import (
	"fmt"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
)

func TestMalformedSourcingIsToldWhatToMend(t *testing.T) {
	var tooMany string
	for i := range command.MaxCartLines + 1 {
		tooMany += fmt.Sprint(" k", i)
	}
	for words, want := range map[string]string{
		"a 1":                                "in line 1, the words must be LINE qty [MIN m] [KEEP n] FROM count key",
		"LINE":                               "in line 1, the words must be",
		"FROM 1 a":                           "in line 1, the words must be",
		"LINE 1 FROM 1 a LINE 1 b":           "in line 2, the words must be",
		"LINE 2 MIN 1 KEEP 1 MIN 2 FROM 1 a": "in line 1, the words must be",
		"LINE 2 KEEP 1 KEEP 2 FROM 1 a":      "in line 1, the words must be",
		"LINE x FROM 1 a":                    "in line 1, the quantity is not an integer",
		"LINE 1 KEEP 1.5 FROM 1 a":           "in line 1, the number to keep is not an integer",
		"LINE 1 KEEP -1 FROM 1 a":            "the units that line 1 keeps must not be negative",
		"LINE 1 MIN -1 FROM 1 a":             "the minimum of line 1 must be from 0",
		"LINE 1 FROM a b":                    "in line 1, the count of keys after FROM is not an integer",
		"LINE 1 FROM 0":                      "must be at least 1, not 0",
		"LINE 1 FROM -1 a":                   "must be at least 1, not -1",
		"LINE 1 FROM 3 a b":                  "is 3, but the command has only 2 more",
		"LINE 1 FROM 1 a b":                  "line 1 has more keys than the count after its FROM",
		"LINE 1 FROM 2 a LINE 1 FROM 1 b":    "is 2, but the next line begins after 1",
		"LINE 1 FROM 6 a LINE 1 FROM 1 b":    "is 6, but the next line begins after 1",
		"LINE 1 FROM 9 a line 1 MIN 0":       "is 9, but the next line begins after 1",
		"LINE 1 FROM 257" + tooMany:          "at most 256 keys in all",
	} {
		var task task
		err := parseSource(&task, strings.Fields("cart 1 1000 "+words))
		if err == nil {
			err = task.parts[0].command.Validate("cart")
		}
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%.50s: got %v, want %s", words, err, want)
		}
	}
}

func TestAKeyMayBeNamedLikeAKeyword(t *testing.T) {
	if err := parseSource(new(task), strings.Fields("cart 1 1000 LINE 1 FROM 4 line 2 b from")); err != nil {
		t.Error(err)
	}
}
