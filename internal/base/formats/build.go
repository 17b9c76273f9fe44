//go:build !nextformat

package formats

// ThisBuild is the running binary.
const ThisBuild = Build(Latest)
