package page

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// text returns some characters of an alphabet. Its spare capacity is full of others, which no encoding may depend on.
func text(random *rand.Rand, alphabet string, n int) []byte {
	b := make([]byte, n+random.IntN(2*wordBytes))
	for i := range b {
		b[i] = alphabet[random.IntN(len(alphabet))]
	}
	return b[:n]
}

// nearlyFitting returns pairs that suit a layout, and ones that just miss each limit of its short form.
func nearlyFitting(random *rand.Rand, layout Layout) map[string][]byte {
	oneOf := func(sizes ...int) int { return sizes[random.IntN(len(sizes))] }
	anyText := func(n int) []byte {
		alphabets := []string{"01", "0123456789", idAlphabet, idAlphabet, "09/:a\x00\x01\x08\xb9\xff"}
		return text(random, alphabets[random.IntN(len(alphabets))], n)
	}
	pairs, prefix := map[string][]byte{}, strings.Repeat("k", oneOf(0, 3, 30, 245))
	stemBytes, stem, label := oneOf(0, 1, 7, 8, 9, 14, 15, 16, 17), []byte(nil), []byte(nil)
	var body []byte
	for range random.IntN(200) {
		if random.IntN(3) > 0 {
			stem, label = anyText(stemBytes+oneOf(0, 0, 0, 0, 1)), anyText(oneOf(0, 0, 0, 1, 8, 22, 22, 22, 36, 63, 64, 127, 128))
		}
		key, value := append([]byte(prefix), stem...), anyText(oneOf(0, 1, 2, 4, 4, 9, 10, 63, 64, 65, 128, 129))
		switch {
		case random.IntN(20) == 0:
		case layout == Names:
			key = append(append(key, 0, byte(random.IntN(maxKind+2))), label...)
		case layout == Changes:
			key = binary.BigEndian.AppendUint64(key, random.Uint64()>>oneOf(7, 8, 30, 30, 30, 60))
			if random.IntN(2) == 0 {
				body = resembling(random, body)
				value = body
			}
			value = slices.Concat([]byte{byte(len(label))}, label, value)
		}
		pairs[string(key)] = value
	}
	return pairs
}

// resembling returns a body for the new forms, which mostly has the length, the beginning or the end of another.
func resembling(random *rand.Rand, other []byte) []byte {
	sizes := []int{1, 2, 3, 9, 24, 25, 40, 64, 65, 128, 129, 300, maxPrefacedBytes, maxPrefacedBytes + 1}
	body := slices.Clone(other)
	if len(body) == 0 || random.IntN(4) == 0 {
		body = text(random, "ab", sizes[random.IntN(1+random.IntN(len(sizes)))])
		copy(body[max(len(body)-len(other), 0):], other[max(len(other)-len(body), 0):])
	}
	for range random.IntN(4) {
		body[len(body)-1-random.IntN(min(len(body), 1+random.IntN(200)))] = byte(random.Uint32())
	}
	body[0] |= NewForms
	return body
}

func build(b *Builder, pairs map[string][]byte) (data []byte) {
	b.Begin()
	for _, key := range slices.Sorted(maps.Keys(pairs)) {
		data = b.Append(data, []byte(key), pairs[key])
	}
	return slices.Clip(data)
}

func TestEveryLayoutGivesBackWhatItWasGiven(t *testing.T) {
	var reused Builder
	var c Cursor
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 1))
		reused.Layout = Layout(seed % 3)
		pairs := nearlyFitting(random, reused.Layout)
		data := build(&reused, pairs)

		copier, copied := Builder{Layout: reused.Layout}, []byte(nil)
		c.Open(data)
		for _, key := range slices.Sorted(maps.Keys(pairs)) {
			if !c.Next() || string(c.Key) != key || !bytes.Equal(c.Value, pairs[key]) {
				t.Fatalf("seed %d: read %q = %q, %v; want %q = %q", seed, c.Key, c.Value, c.Err(), key, pairs[key])
			}
			copied = copier.AppendFrom(copied, &c, true)
			if reused.Layout == Changes && seed > 100 { // Find is slow there
				continue
			}
			for _, sought := range []string{key, key[:len(key)/2], key[:max(len(key)-1, 0)], key + "0", key + "\x00"} {
				want, has := pairs[sought]
				if got, found := Find(data, []byte(sought), nil); found != has || found && !bytes.Equal(got, want) {
					t.Fatalf("seed %d: %q is %q, %v; want %q, %v", seed, sought, got, found, want, has)
				}
			}
		}
		if c.Next() || c.Err() != nil {
			t.Fatalf("seed %d: there is more: %q, %v", seed, c.Key, c.Err())
		}
		// Replicas compare the bytes of what they save.
		if !bytes.Equal(copied, data) {
			t.Fatalf("seed %d: the same pairs have been packed in two ways", seed)
		}
	}
}

func TestACursorSurvivesAnyDamage(t *testing.T) {
	var c Cursor
	refused := 0
	for seed := range uint64(300) {
		random, layout := rand.New(rand.NewPCG(seed, 2)), Layout(seed%3)
		sound := build(&Builder{Layout: layout}, nearlyFitting(random, layout))
		for range min(len(sound), 100) {
			data := slices.Clip(slices.Clone(sound[:1+random.IntN(len(sound))]))
			data[random.IntN(len(data))] = byte(random.Uint32())
			for c.Open(data); c.Next(); {
			}
			if c.Err() != nil {
				refused++
			}
		}
	}
	if refused < 20_000 {
		t.Errorf("only %d of the damaged pages were refused", refused)
	}
}

func TestARandomIDTakesLittleMoreThanItsEntropy(t *testing.T) {
	const count, idBytes, valueBytes = 200, 17, 9
	random, names, changes := rand.New(rand.NewPCG(1, 3)), map[string][]byte{}, map[string][]byte{}
	for i := range count {
		key, id := fmt.Sprintf("larchmont/store/0412/gtin/%014d", 4012345678901+i*249_871), text(random, idAlphabet, 22)
		names[key+"\x00\x01"+string(id)] = text(random, idAlphabet, valueBytes)
		body := fmt.Appendf(nil, "the body of a change, with %s and %s",
			text(random, idAlphabet, 3), text(random, idAlphabet, 3))
		time := binary.BigEndian.AppendUint64(nil, 1<<40+random.Uint64N(1<<24))
		changes[key+string(time)] = slices.Concat([]byte{22}, id, body)
	}
	if size := len(build(&Builder{Layout: Names}, names)); size > count*(idBytes+valueBytes+8) {
		t.Errorf("an id takes %d bytes", size/count)
	}
	if size := len(build(&Builder{Layout: Changes}, changes)); size > count*(idBytes+20) {
		t.Errorf("a change takes %d bytes", size/count)
	}
}

func TestOnlyABodyThatAsksForItHasTheNewForms(t *testing.T) {
	forms := map[byte]bool{}
	for seed := range uint64(600) {
		pairs, b, asks := nearlyFitting(rand.New(rand.NewPCG(seed, 4)), Changes), Builder{Layout: Changes}, seed%2 == 0
		for _, key := range slices.Sorted(maps.Keys(pairs)) {
			value := slices.Clone(pairs[key])
			if !asks && len(value) > 0 && int(value[0])+1 < len(value) {
				value[int(value[0])+1] &^= NewForms
			}
			if head := b.Append(nil, []byte(key), value)[0]; head != 0 && head < named {
				forms[head] = true
				if !asks {
					t.Fatalf("seed %d: %q = %q begins with %#x", seed, key, value, head)
				}
			}
		}
	}
	// A stem that is packed is new, and an echo is of the same stem. No pair has both.
	for _, head := range []byte{packsStem, hasTail, hasEcho, packsStem | hasTail, hasTail | hasEcho, 0x0b, 0x13, 0x1b, 0x0f} {
		if !forms[head] {
			t.Errorf("no pair began with %#x, so the other tests do not try that form", head)
		}
	}
}
