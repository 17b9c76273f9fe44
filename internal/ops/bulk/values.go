package bulk

import (
	"regexp"
	"strings"
)

// This file knows the codes that a spreadsheet takes for values when it opens a file, and then saves in another form.

const (
	monthNumber = `(?:0?[1-9]|1[0-2])`
	dayOrYear   = `(?:\d\d?|[12]\d{3})`
	monthName   = `(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?|` +
		`oct(?:ober)?|(?:nov|dec)(?:ember)?)`
	numberedDay = dayOrYear + `[-/.]\d\d?[-/.]` + dayOrYear
	timeOfDay   = `(?:\d+:\d\d?(?::\d\d?)?(?:\.\d+)?(?: ?[ap]m)?|\d\d? ?[ap]m?)`
)

var (
	// numberValue matches 31.250, 1,5, 14E2, 12%, (5), $5 and 1 1/2.
	numberValue = regexp.MustCompile(`^\(?[$€£]?(?:\d[\d.,]*|[.,]\d+)(?:[eE][-+]?\d+| \d+/\d+| ?[%€]|-)?\)?$`)
	// momentValue matches 3/4, 1-2-3, 12:30, 2027-01-02 10:00, MAR2 and 2Mar.
	momentValue = regexp.MustCompile(`^(?i:` + monthNumber + `[-/]` + dayOrYear +
		`|` + dayOrYear + `[-/]` + monthNumber +
		`|` + numberedDay + `(?:[ T]` + timeOfDay + `)?|` + timeOfDay +
		`|` + monthName + `[-/. ]?` + dayOrYear +
		`|` + dayOrYear + `[-/. ]?` + monthName + `(?:[-/. ]?` + dayOrYear + `)?)$`)
)

// becomesValue reports whether a spreadsheet would make a number, a date, a time or a truth value of a key.
// Keys of only digits are left out: most barcodes would be escaped, for every program that reads an export.
// It is asked about every key, so it spares most of them the patterns.
func becomesValue(key string) bool {
	switch first := key[0]; {
	case byteKinds[first] == digitByte:
		return mayBeNumber(key) && numberValue.MatchString(key) || mayBeMoment(key) && momentValue.MatchString(key)
	case strings.IndexByte("(.,$", first) >= 0, strings.HasPrefix(key, "€"), strings.HasPrefix(key, "£"):
		return numberValue.MatchString(key)
	case strings.EqualFold(key, "true"), strings.EqualFold(key, "false"):
		return true
	}
	return beginsWithMonth(key) && mayBeMoment(key) && momentValue.MatchString(key)
}

// mayBeNumber looks only at what follows a key's first digits.
func mayBeNumber(key string) bool {
	rest := strings.TrimLeft(key, "0123456789")
	return rest == "-" || rest != "" && strings.IndexByte(".,eE %)\xe2", rest[0]) >= 0 // the last begins a euro sign
}

// mayBeMoment reports whether a key is as short as a date and a time, and has no number that is longer than a year.
func mayBeMoment(key string) bool {
	if len(key) > len("2027-01-02 10:00:00.000") {
		return false
	}
	for i, digits := 0, 0; i < len(key); i++ {
		if digits++; byteKinds[key[i]] != digitByte {
			digits = 0
		} else if digits > len("2027") {
			return false
		}
	}
	return !allDigits(key)
}

func beginsWithMonth(key string) bool {
	if len(key) <= len("jan") {
		return false
	}
	const lowerCase = 0x20
	switch string([]byte{key[0] | lowerCase, key[1] | lowerCase, key[2] | lowerCase}) {
	case "jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec":
		return true
	}
	return false
}
