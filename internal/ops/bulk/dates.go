package bulk

import (
	"regexp"
	"strings"
)

// This file knows the unmistakable dates that a spreadsheet makes of codes such as MAR2, 3-2 and 1-2-3. A date in
// another form or language is caught like any other damaged code, as a key that the cluster lacks.

const (
	dayPattern   = `(?:0?[1-9]|[12]\d|3[01])`
	monthPattern = `(?:Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sept?|Oct|Nov|Dec)`
	yearPattern  = `(?:19|20)\d\d`
)

var (
	// spelledDate matches 2-Mar, 2-Mar-24 and Mar-02.
	spelledDate = regexp.MustCompile(`^(?:\d\d?[-. ]+` + monthPattern + `\.?(?:[-. ](?:\d\d|` + yearPattern + `))?|` +
		monthPattern + `[-. ]+\d\d?)$`)
	// numericDate matches 1/2/2003 and 2003-01-02. With a short year, as in 01-02-03, a shelf is likelier.
	numericDate = regexp.MustCompile(`^(?:` + dayPattern + `[-./]` + dayPattern + `[-./]` + yearPattern +
		`|` + yearPattern + `[-./]` + dayPattern + `[-./]` + dayPattern + `)$`)
	// midnight matches the end of 3/2/2027 0:00 and of 2027-03-02T00:00:00.000Z. A key with any other time is a slot.
	midnight = regexp.MustCompile(`[ T](00?(:00){1,2}(\.0+)?Z?|12(:00){1,2} AM)$`)
	// monthAndDay matches text that ends with January, or January 8.
	monthAndDay = regexp.MustCompile(`(?i)(^| )(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|` +
		`sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?)\.?( ` + dayPattern + `(st|nd|rd|th)?)?$`)
)

// isDate is asked about every key, so it spares most of them the patterns.
func isDate(key string) bool {
	switch {
	case len(key) > len("02. Sept. 2024") || allDigits(key):
		return false
	case byteKinds[key[0]] == digitByte:
		return numericDate.MatchString(key) || spelledDate.MatchString(key)
	}
	return len(key) >= len("Mar-2") && len(key) <= len("Sept. 02") && key[1] >= 'a' && spelledDate.MatchString(key)
}

// isDateAndTime matches 2027-03-02 00:00:00, as a program writes a spreadsheet's date. Exports leave that.
func isDateAndTime(key string) bool {
	mayBe := byteKinds[key[0]] == digitByte && strings.Contains(key, ":") && strings.ContainsAny(key, " T")
	return mayBe && numericDate.MatchString(midnight.ReplaceAllString(key, ""))
}

// splitsDate reports whether the comma between two cells is that of a date, as in January 8, 2027.
func splitsDate(before, after string) bool {
	isYear := strings.HasPrefix(after, " 20") && len(strings.TrimSpace(after)) == len("2027")
	return isYear && monthAndDay.MatchString(before)
}
