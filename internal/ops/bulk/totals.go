package bulk

import (
	"slices"
	"strings"
	"unicode"
)

// totalWords are what spreadsheets and reports call a sum, in lower case and with nothing but letters.
var totalWords = strings.Fields(`total totals subtotal grandtotal sum summe gesamt gesamtsumme zwischensumme insgesamt
	gesamtergebnis totaal eindtotaal totale totalt totaux soustotal somme somma soma suma summa totalsumma hovedtotal
	ialt yhteensä razem celkem spolu összesen végösszeg ukupno toplam jumlah σύνολο итого итог всего разом المجموع
	合計 合计 总计 總計 総計 합계 총합계 součet ergebnis`)

// wordTree has words letter by letter, so that nearly every key is ruled out by its first letter or two.
type wordTree struct {
	letters  []rune      // that can come next
	branches []*wordTree // one for each of letters
	endsWord bool
	// lowBytes marks the last eight bits of each of letters, which spares most other letters the search.
	lowBytes [256]bool
}

// after returns the branch for a letter, or nil if no word goes on with it.
func (t *wordTree) after(letter rune) *wordTree {
	if !t.lowBytes[byte(letter)] {
		return nil
	}
	if i := slices.Index(t.letters, letter); i >= 0 {
		return t.branches[i]
	}
	return nil
}

var totals = func() *wordTree {
	root := new(wordTree)
	for _, word := range totalWords {
		t := root
		for _, letter := range word {
			if t.after(letter) == nil {
				t.letters, t.branches = append(t.letters, letter), append(t.branches, new(wordTree))
				t.lowBytes[byte(letter)] = true
			}
			t = t.after(letter)
		}
		t.endsWord = true
	}
	return root
}()

// isTotal reports whether text is one of totalWords, in any case and with any punctuation.
func isTotal(text string) bool {
	rest := totals
	for _, r := range text {
		t := traitsOf(r)
		if letter := rune(t & lowerLetter); letter != 0 {
			rest = rest.after(letter)
		}
		if rest == nil || t&digitTrait != 0 {
			return false
		}
	}
	return rest.endsWord
}

// namesTotal reports whether a word for a sum is all of a key, or its first or last word. The word may be written as
// two, and a remark may follow, as in Grand Total (2 items).
func namesTotal(key string) bool {
	if isTotalAsWritten(key) || isTotalAsWritten(key[strings.LastIndexByte(key, ' ')+1:]) {
		return true
	}
	for i := range len(key) {
		if endsWord := key[i] == ' ' || key[i] == '('; endsWord && isTotalAsWritten(key[:i]) {
			return true
		}
	}
	return false
}

// isTotalAsWritten is isTotal, but for names such as SoMa. A capital within a total begins another, as in SubTotal.
func isTotalAsWritten(text string) bool {
	if !isTotal(text) {
		return false
	}
	afterSmall := false
	for i, r := range text {
		if afterSmall && unicode.IsUpper(r) {
			return isTotal(text[i:])
		}
		afterSmall = unicode.IsLower(r)
	}
	return true
}

// beginsOrEndsWithTotal ignores case, unlike namesTotal.
func beginsOrEndsWithTotal(key string) bool {
	first, _, _ := strings.Cut(key, " ")
	return isTotal(key) || isTotal(first) || isTotal(key[strings.LastIndexByte(key, ' ')+1:])
}
