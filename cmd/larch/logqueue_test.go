package main

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"
)

func TestANodeGoesOnWhileNobodyReadsItsLog(t *testing.T) {
	const lines = 2 * maxQueuedLines
	reader, stderr := io.Pipe()
	defer reader.Close()
	logger, _ := new(startCmd).logger(stderr)
	logged := make(chan struct{})
	go func() {
		for i := range lines {
			logger.Warn("line", "number", i)
		}
		close(logged)
	}()
	select {
	case <-logged:
	case <-time.After(30 * time.Second):
		t.Fatal("whoever logs waits for the reader")
	}
	for read, in := 0, bufio.NewScanner(reader); in.Scan(); read++ {
		if strings.Contains(in.Text(), "msg=line") {
			continue
		}
		if read < maxQueuedLines || !strings.HasSuffix(in.Text(), fmt.Sprint("lines=", lines-read)) {
			t.Errorf("after %d lines of %d comes %q", read, lines, in.Text())
		}
		break
	}
}
