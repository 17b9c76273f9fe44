package ticks

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// ParseWindow reads an id window as an operator writes it.
func ParseWindow(text string) (time.Duration, error) {
	window, err := ParseDuration("the id window", text)
	if err != nil {
		return 0, err
	}
	return window, ValidateWindow(window)
}

// ParseDuration reads a time.Duration, or whole days. Its error names what the time is for.
func ParseDuration(what, text string) (time.Duration, error) {
	window, err := time.ParseDuration(text)
	if digits, inDays := strings.CutSuffix(text, "d"); inDays {
		var days uint64
		days, err = strconv.ParseUint(digits, 10, 16)
		window = time.Duration(days) * 24 * time.Hour
	}
	if err != nil {
		return 0, fmt.Errorf("%s must be a time with its unit, such as 90m, 12h or 7d, not %.40q", what, text)
	}
	return window, nil
}
