package bulk

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/larchkv/larch/client"
)

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// listed returns counts as read does.
func listed(counts map[string]int) string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		pairs = append(pairs, fmt.Sprintf("%s=%d", key, counts[key]))
	}
	return strings.Join(pairs, " ")
}

// keyFragments are what the rules of reading look for.
var keyFragments = append(strings.Fields(`a Bolt key on_hand sku qty stock Store sep= Total SoMa NULL TRAILER Mar set
	0 00 000 2 40 2003 4006381333931 E E+ , ; | . : - / ( ' " = =" % %20 # ! ? @ Ã ¤ Р ° 茶`),
	" ", "  ", "\t", "\n", "\r", "\u00a0", "\u200b", "\u0301", "\x00", "\x1a", "\xff", byteOrderMark)

func TestEveryExportImportsExactly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		counts := map[string]int{}
		for range 1 + random.IntN(60) {
			key := ""
			for range 1 + random.IntN(5) {
				key += oneOf(random, keyFragments...)
			}
			counts[key] = oneOf(random, 0, 5, 250, 20270108)
		}
		var text strings.Builder
		Export(&text, func(yield func(client.Row, error) bool) {
			for _, key := range slices.Sorted(maps.Keys(counts)) {
				yield(client.Row{Key: key, Stock: &client.Stock{OnHand: int64(counts[key])}}, nil)
			}
		})
		wantRead(t, text.String(), Format{ExactKeys: random.IntN(4) == 0}, listed(counts))
	}
}

// A saver writes tables as people and their programs do, and knows what the file should give.
type saver struct {
	*rand.Rand
	lines  []string
	counts map[string]int
	// doubtful says that the file may be refused. If it is taken all the same, it must give the counts.
	doubtful bool
}

// addTable appends a table in a layout of its own, and returns the flags that it needs.
func (s *saver) addTable() (format Format) {
	separator := oneOf(s.Rand, ",", ";", "\t", "|")
	columns := []string{"sku", "qty", "title", "price"}[:2+s.IntN(3)]
	if len(columns) > 2 {
		format = skuAndQty
	}
	quoting := oneOf(s.Rand, "needed", "needed", "all", "none")
	write := func(cells ...string) {
		cells = slices.Clone(cells)
		for i, cell := range cells {
			if needed := strings.ContainsAny(cell, "\"\n"+separator); quoting == "none" {
				s.doubtful = s.doubtful || needed
			} else if needed || quoting == "all" {
				cells[i] = `"` + strings.ReplaceAll(cell, `"`, `""`) + `"`
			}
		}
		s.lines = append(s.lines, strings.Join(cells, separator))
	}
	if s.IntN(3) == 0 {
		write(oneOf(s.Rand, []string{"Stock report"}, []string{"Bestand", "Nord"}, []string{"Made", "2027-01-08"})...)
	}
	if hasHeader := s.IntN(4) > 0; hasHeader {
		s.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
		write(columns...)
	} else if s.doubtful = true; len(s.counts) > 0 {
		write(columns...) // nothing would show that the rows of a second table are not the first one's
	}
	keyForm, countForm := oneOf(s.Rand, "KET-%d", "100%d", "PÖT %d"), oneOf(s.Rand, "%d", "%d", "%d.00", "%d,00")
	for range 1 + s.IntN(4) {
		key, count := fmt.Sprintf(keyForm, len(s.counts)), s.IntN(300)
		s.counts[key] = count
		cells := map[string]string{
			"sku": key + oneOf(s.Rand, "", "", " ", "\u00a0"), "qty": fmt.Sprintf(countForm, count),
			"title": oneOf(s.Rand, "Cup", "", "Cup, white", `"Classic" kettle`, `Pan 12"`, `"`, "<ul>\n\t<li>"),
			"price": oneOf(s.Rand, "19,99", "19.99", "4"),
		}
		var row []string
		for _, column := range columns {
			row = append(row, cells[column])
		}
		if write(row...); s.IntN(8) == 0 {
			write(make([]string, len(columns))...)
		}
	}
	return format
}

func TestNoWayOfSavingATableGivesOtherRows(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 5000 {
		s := saver{Rand: random, counts: map[string]int{}}
		format := s.addTable()
		if joined := s.IntN(4) == 0; joined {
			format, s.doubtful = oneOf(random, format, s.addTable()), true
		}
		lineEnd := oneOf(random, "\n", "\r\n", "\r")
		text := strings.Join(s.lines, lineEnd) + oneOf(random, lineEnd, "")
		file := oneOf(random, text, byteOrderMark+text, inUTF16(unicode.LittleEndian, text))
		got, err := read(t, file, format, testPieceBytes)
		if _, namesLine := errors.AsType[LineError](err); got != listed(s.counts) && !(namesLine && s.doubtful) {
			t.Errorf("%q with %+v gave %q, %v", text, format, got, err)
		}
	}
}
