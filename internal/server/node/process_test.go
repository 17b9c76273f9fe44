package node

import (
	"log/slog"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
)

func TestOnlyABuildWithCgoWarnsOfItsMemory(t *testing.T) {
	t.Setenv("GOGC", "100") // these two keep FitProcess from tuning the test's own collector
	t.Setenv("GOMEMLIMIT", "off")
	build, _ := debug.ReadBuildInfo()
	cgo := slices.Contains(build.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "1"})
	var log strings.Builder
	FitProcess(0, MinMemoryBytes, slog.New(slog.NewTextHandler(&log, nil)))
	if strings.Contains(log.String(), "built with cgo") != cgo {
		t.Errorf("cgo is %v, and the log says %q", cgo, log.String())
	}
}
