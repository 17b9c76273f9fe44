package main

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

func init() { register(operating, "version", "Print the version of this binary.", &versionCmd{}) }

type versionCmd struct{ outputFlags }

func (c *versionCmd) Run() error {
	v := struct {
		Version  string `json:"version"`
		Go       string `json:"go"`
		Platform string `json:"platform"`
	}{version(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
	return c.print(v, func() { fmt.Fprintf(stdout, "larch %s (%s, %s)\n", v.Version, v.Go, v.Platform) })
}

// version is what the Go tool stamped into the binary: a tag, or a commit and its date.
func version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}
