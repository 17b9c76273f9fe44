package bulk

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestTheStartsOfAFilesKeysDenyNoneOfThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, rows := range []int{1, maxKeyStarts, maxKeyStarts + 1, 20 * blockRows} {
		keys, text := map[string]bool{}, []byte(exportHeader)
		for len(keys) < rows {
			if key := fmt.Sprintf("s%d/%x", random.IntN(30), random.Uint32()>>random.IntN(32)); !keys[key] {
				keys[key], text = true, append(appendKey(text, key), ",1\n"...)
			}
		}
		starts, err := startsOfKeys(checked(t, string(text)))
		if err != nil || len(starts.Hashes) > 4*maxKeyStarts {
			t.Fatalf("%d rows give %d bytes, and %v", rows, len(starts.Hashes), err)
		}
		admits := starts.admitter()
		for key := range keys {
			if !admits(key) {
				t.Fatalf("of %d rows, %s is denied", rows, key)
			}
		}
		if admits("s31/1") || !(keyStarts{}).admitter()("s31/1") {
			t.Errorf("with %d rows, another store's key is judged wrongly", rows)
		}
	}
}

func TestUndoTakesBackTheKeysBetweenThoseOfALaterImport(t *testing.T) {
	t.Parallel()
	others := catalogue("s1/", 2*blockRows) + strings.TrimPrefix(catalogue("s3/", 2*blockRows), exportHeader)
	s := openShop(t)
	s.importAll(take(t, "first", others+"s2/a,1\ns2/b,1\ns2/c,1\ns2/d,1\n"), false)
	s.importAll(take(t, "bad", "s2/b,50\ns2/c,50\ns2/d,50\n"), false)
	s.importAll(take(t, "other stores", others), false)
	s.importAll(take(t, "every other key", "s2/a,1\ns2/c,50\ns2/e,1\n"), false)
	undoImport(t, s, "bad")
	if _, after, _ := strings.Cut(s.export(), "s2/a,1\n"); !strings.HasPrefix(after, "s2/b,1\ns2/c,50\ns2/d,1\n") {
		t.Errorf("the undo has left %.40q", after)
	}
}
