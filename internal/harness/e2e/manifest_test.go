package e2e

import (
	"os"
	"testing"
)

// The pod's root is read-only, and every import needs a temporary file.
func TestThePodHasAFolderForTemporaryFiles(t *testing.T) {
	manifest, err := os.ReadFile("../../../deploy/kubernetes/larch.yml")
	must(t, err)
	shows(t, func() string { return string(manifest) },
		`(?s)\{name: tmp, mountPath: /tmp\}.*\{name: tmp, emptyDir: \{\}\}`)
}
