package statedb

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// hotKey returns a range with three million settled ids of one key, in real files, and a hundred live holds.
func hotKey(b *testing.B, indexBytes int64) *Range {
	const ids, holds = 3_000_000, 100
	cfg, meta := config(vfs.Default), Meta{Range: describe(2, "", "")}
	cfg.Dir, cfg.IndexBytes = b.TempDir(), indexBytes
	s, err := Open(cfg)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { s.Close() })
	err = s.Stage(meta).Install()
	for i := range ids {
		at := settledAt
		if i < holds {
			at = today
		}
		s.Range(2).Put(IDs, scatteredName(i), append(AppendTimestamp(nil, at), "the answer, and its arguments"...))
	}
	err = errors.Join(err, s.Range(2).Save(&meta))
	s.SetPolicy(eager)
	if err := errors.Join(err, finish(s.NextCompaction()), s.Flush()); err != nil {
		b.Fatal(err)
	}
	return s.Range(2)
}

func BenchmarkHotKey(b *testing.B) {
	lookUp := func(r *Range) func(*testing.B) {
		return func(b *testing.B) {
			for i := -1; b.Loop(); i-- {
				_ = r.Get(IDs, scatteredName(i), func([]byte) error { return nil })
			}
			b.ReportMetric(float64(r.store.IndexBytes()), "index-bytes")
		}
	}
	b.Run("new-id/no-filters", lookUp(hotKey(b, 1200<<10)))
	r := hotKey(b, 1<<30)
	b.Run("new-id", lookUp(r))
	all, visit := IDBounds("sku", ""), func(_, _ []byte) bool { return true }
	b.Run("holds", func(b *testing.B) {
		for b.Loop() {
			_ = r.ScanSince(all, today, visit)
		}
	})
	b.Run("holds/every-page", func(b *testing.B) {
		for b.Loop() {
			_ = r.Scan(IDs, all, visit)
		}
	})
}
