package faults

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// Damage harms one file in place, so that a process which has the file open sees the harm too.
type Damage func(random *rand.Rand, path string) error

// DamageFiles harms a number of the files, which are drawn at random. It passes over any that has gone, as a running
// node's files do.
func DamageFiles(random *rand.Rand, paths []string, count int, damage Damage) error {
	for _, i := range random.Perm(len(paths))[:min(count, len(paths))] {
		if err := damage(random, paths[i]); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// FlipBits restarts the victims with a bit flipped in each of three files under a part of their data folders.
func (s Stage[N]) FlipBits(part string) {
	s.whileDown(s.Lab.Kill, func(nodes ...N) {
		for _, n := range nodes {
			s.Lab.NoteHarmedDisk(n)
			data, _ := s.Lab.Folders(n)
			var paths []string
			s.check(filepath.WalkDir(filepath.Join(data, part), func(path string, entry fs.DirEntry, err error) error {
				if err == nil && entry.Type().IsRegular() {
					paths = append(paths, path)
				}
				return err
			}))
			s.check(DamageFiles(s.Random, paths, 3, FlipUsedBit))
		}
	})
}

// FlipAnyBit flips one bit of a file.
func FlipAnyBit(random *rand.Rand, path string) error { return flip(random, path, "") }

// FlipUsedBit flips one bit, and spares the zeros at the file's end, where that would seldom do harm.
func FlipUsedBit(random *rand.Rand, path string) error { return flip(random, path, "\x00") }

func flip(random *rand.Rand, path, spared string) error {
	content, err := os.ReadFile(path)
	content = bytes.TrimRight(content, spared)
	if err != nil || len(content) == 0 {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	at := random.IntN(len(content))
	_, err = file.WriteAt([]byte{content[at] ^ 1<<random.IntN(8)}, int64(at))
	return errors.Join(err, file.Close())
}

// Shorten cuts a file to half its length, or now and then to nothing.
func Shorten(random *rand.Rand, path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return os.Truncate(path, pick(random, info.Size()/2, info.Size()/2, 0))
}

// Remove deletes a file.
func Remove(_ *rand.Rand, path string) error { return os.Remove(path) }

// ExchangeFor overwrites a file with a sound one: that of the others which differs from it, and is nearest in size.
func ExchangeFor(others []string) Damage {
	return func(_ *rand.Rand, path string) error {
		own, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		distance := func(size int) int { return max(size-len(own), len(own)-size) }
		var nearest []byte
		for _, other := range others {
			if info, err := os.Stat(other); err != nil || nearest != nil && distance(int(info.Size())) >= distance(len(nearest)) {
				continue
			}
			if content, err := os.ReadFile(other); err == nil && !bytes.Equal(content, own) {
				nearest = content
			}
		}
		return os.WriteFile(path, nearest, 0o600)
	}
}
