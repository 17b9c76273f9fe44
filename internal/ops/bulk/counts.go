package bulk

import (
	"regexp"
	"strconv"
	"strings"
)

// A notation is a way to write numbers.
type notation struct {
	decimalMark string
	groupMarks  []string // any one of these may stand between thousands
}

var notations = [...]notation{
	{".", []string{",", " ", "\u00a0", "\u202f", "'", "’"}},
	{",", []string{".", " ", "\u00a0", "\u202f", "'", "’"}},
}

var (
	// numberLike matches what is meant as a number, whether or not it is a valid count.
	numberLike = regexp.MustCompile(`^[-+]?\d[\d.,'’\pZ]*([eE][-+]?\d+)?$`)
	// grouped matches digits in threes, or in India's twos and a three.
	grouped = regexp.MustCompile(`^[1-9](\d{0,2}(_\d{3})+|\d?(_\d\d)+_\d{3})$`)
	// oddZero matches zero as SQL Server writes it.
	oddZero = regexp.MustCompile(`^[.,]0+$`)
	// exponent matches a number as a spreadsheet shortens it.
	exponent = regexp.MustCompile(`^(\d)(?:[.,](\d+))?[eE]\+(\d+)$`)
)

// parseCount reads a trimmed cell. Every notation that the user allows, and in which the cell is a number, must give
// the same whole number. So 12,00 and 1,250.00 are clear, and 1.000 is not.
func parseCount(cell, decimalMark string) (int64, error) {
	if allDigits(cell) {
		if count, err := strconv.Atoi(cell); err == nil {
			return int64(count), nil
		}
	}
	number, sign := strings.TrimPrefix(cell, "+"), ""
	if magnitude, isNegative := cutMinus(cell); isNegative {
		number, sign = magnitude, "-"
	}
	whole, fraction, valid := "", "", false
	for _, n := range notations {
		if decimalMark != "" && decimalMark != n.decimalMark {
			continue
		}
		w, f, ok := n.split(number)
		if ok && valid && w != whole {
			return 0, faultf("the count %.40q may have decimals or thousands: "+
				"say which mark comes before decimals, with --decimal-mark . or --decimal-mark ,", cell)
		} else if ok {
			whole, fraction, valid = w, f, true
		}
	}
	if !valid && oddZero.MatchString(number) {
		return 0, nil
	}
	if !valid && exponent.MatchString(number) {
		parts := exponent.FindStringSubmatch(number)
		shift, err := strconv.Atoi(parts[3])
		if err != nil || shift > len(parts[2]) {
			return 0, faultf("the count %.40q may have been rounded: format its column as whole numbers", cell)
		}
		whole, fraction = parts[1]+parts[2][:shift], strings.TrimRight(parts[2][shift:], "0")
	}
	if count, err := strconv.ParseInt(sign+whole, 10, 64); err == nil && fraction == "" {
		return count, nil
	}
	return 0, faultf("the count must be a whole number, not %.40q", cell)
}

// cutMinus takes the sign off a negative number. That may be a hyphen or a typeset minus before it, a hyphen that a shop
// has guarded with an apostrophe, a hyphen after it as SAP writes, or an accountant's parentheses.
func cutMinus(cell string) (magnitude string, isNegative bool) {
	for _, around := range [...][2]string{{"-", ""}, {"−", ""}, {"'-", ""}, {"", "-"}, {"(", ")"}} {
		if rest, opened := strings.CutPrefix(cell, around[0]); opened {
			if magnitude, closed := strings.CutSuffix(rest, around[1]); closed {
				return magnitude, true
			}
		}
	}
	return "", false
}

// split returns a number's digits before its decimal mark, and those after it without the zeros at their end.
func (n notation) split(number string) (whole, fraction string, ok bool) {
	whole, fraction, hasMark := strings.Cut(number, n.decimalMark)
	if hasMark && !allDigits(fraction) {
		return "", "", false
	}
	fraction = strings.TrimRight(fraction, "0")
	if allDigits(whole) {
		return whole, fraction, true
	}
	beforeLastGroup := whole[:max(0, len(whole)-3)]
	for _, mark := range n.groupMarks {
		if strings.HasSuffix(beforeLastGroup, mark) && grouped.MatchString(strings.ReplaceAll(whole, mark, "_")) {
			return strings.ReplaceAll(whole, mark, ""), fraction, true
		}
	}
	return "", "", false
}

func allDigits(text string) bool {
	for i := range len(text) {
		if text[i] < '0' || text[i] > '9' {
			return false
		}
	}
	return text != ""
}
