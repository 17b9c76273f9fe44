package command

import (
	"fmt"
	"strings"
)

// SourceLineUsage is how the Redis port and the command line write a line of a CartSource.
const SourceLineUsage = "LINE qty [MIN m] [KEEP n] FROM count key ..."

// ParseSourceLines reads words of the form SourceLineUsage, and passes each line to add. The lines' keys lie in words.
// integer reads a number, and says in its error what that number is. Validate judges the numbers and the keys.
func ParseSourceLines(words []string, integer func(text, what string) (int64, error), add func(SourceLine)) error {
	for n, keys := 1, 0; len(words) > 0; n++ {
		if n > 1 && !strings.EqualFold(words[0], "LINE") {
			return fmt.Errorf("line %d has more keys than the count after its FROM, or the word LINE is missing", n-1)
		}
		l, rest, err := parseSourceLine(words, integer)
		if err != nil {
			return fmt.Errorf("in line %d, %w", n, err)
		}
		if keys += len(l.Keys); keys > MaxCartLines {
			return ErrTooManySources
		}
		add(l)
		words = rest
	}
	return nil
}

// parseSourceLine reads the first line of some words, and returns the words that follow it.
func parseSourceLine(
	words []string, integer func(text, what string) (int64, error),
) (l SourceLine, rest []string, err error) {
	// take reads the number after a keyword, if that keyword comes next.
	take := func(keyword, what string, number *int64) bool {
		if err != nil || len(words) < 2 || !strings.EqualFold(words[0], keyword) {
			return false
		}
		*number, err = integer(words[1], what)
		words = words[2:]
		return true
	}
	var count int64
	hasQuantity := take("LINE", "the quantity", &l.Quantity)
	l.Min = l.Quantity
	hasMin := take("MIN", "the minimum", &l.Min)
	if take("KEEP", "the number to keep", &l.Keep) && !hasMin {
		take("MIN", "the minimum", &l.Min)
	}
	switch hasCount := take("FROM", "the count of keys after FROM", &count); {
	case err != nil:
		return l, nil, err
	case !hasQuantity || !hasCount:
		return l, nil, fmt.Errorf("the words must be %s", SourceLineUsage)
	case count < 1:
		return l, nil, fmt.Errorf("the count of keys after FROM must be at least 1, not %d", count)
	}
	// A count that is too high could take a whole line for keys, and the cart would then lack that line.
	for i := range min(count, int64(len(words))) {
		if beginsSourceLine(words[i:]) {
			return l, nil, fmt.Errorf("the count of keys after FROM is %d, but the next line begins after %d", count, i)
		}
	}
	if count > int64(len(words)) {
		return l, nil, fmt.Errorf("the count of keys after FROM is %d, but the command has only %d more", count, len(words))
	}
	l.Keys = words[:count]
	return l, words[count:], nil
}

// beginsSourceLine reports whether the first three words are those of a line.
func beginsSourceLine(words []string) bool {
	if len(words) < 3 || !strings.EqualFold(words[0], "LINE") {
		return false
	}
	return strings.EqualFold(words[2], "MIN") || strings.EqualFold(words[2], "KEEP") || strings.EqualFold(words[2], "FROM")
}
