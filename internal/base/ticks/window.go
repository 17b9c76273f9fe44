package ticks

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// ParseWindow reads an id window as an operator writes it: as a time.Duration, or as whole days.
func ParseWindow(text string) (time.Duration, error) {
	window, err := time.ParseDuration(text)
	if digits, inDays := strings.CutSuffix(text, "d"); inDays {
		var days uint64
		days, err = strconv.ParseUint(digits, 10, 16)
		window = time.Duration(days) * 24 * time.Hour
	}
	if err != nil {
		return 0, fmt.Errorf("the id window must be a time with its unit, such as 90m, 12h or 7d, not %.40q", text)
	}
	return window, ValidateWindow(window)
}
