package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/larchkv/larch/internal/base/formats"
)

func init() { register(operating, "version", "Print the version of this binary.", &versionCmd{}) }

type versionCmd struct{ outputFlags }

func (c *versionCmd) Run() error {
	v := struct {
		Version  string `json:"version"`
		Go       string `json:"go"`
		Platform string `json:"platform"`
		Format   int    `json:"format"`
	}{version(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH, formats.ThisBuild.Newest().Number()}
	return c.print(v, func() {
		fmt.Fprintf(stdout, "larch %s (%s, %s, %v)\n", v.Version, v.Go, v.Platform, formats.ThisBuild)
	})
}

// release is set by the linker, if make dist is given a VERSION.
var release string

// version is the release, or else what the Go tool stamped into the binary: a tag, or a commit and its date.
func version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}
