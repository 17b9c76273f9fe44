package pread

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestAtReadsAsReadAtDoes(t *testing.T) {
	data, path := bytes.Repeat([]byte("0123456789"), 1000), filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	f, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	for offset, want := range map[int]error{0: nil, 4093: nil, len(data) - 7: io.EOF, len(data): io.EOF} {
		p := make([]byte, 5000)
		n, err := At(f.Fd(), f, p, int64(offset), new(Waits))
		if err != want || !bytes.Equal(p[:n], data[offset:min(offset+len(p), len(data))]) {
			t.Errorf("at %d: %d bytes, and %v", offset, n, err)
		}
	}
}
