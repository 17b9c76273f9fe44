package bulk

import (
	"strings"
	"testing"
	"unicode/utf8"

	"golang.org/x/text/encoding"
)

func TestAKeyThatIsProbablyAnAccidentIsRefused(t *testing.T) {
	for cause, keys := range map[string]string{
		"totals":      "Grand Total (2 items)|Sub Total North|SubTotal|Total(2)|SOMA",
		"label":       "TRAILER",
		"rounded":     "4.006381333931E12",
		"as a number": "4.006.381.333.931|4 006 381 333 931",
		"date": "1/2/2003|01.02.2003|2003-01-02|2-Mar-24|2-set|gen-02|02-out|02.фев|2-Şub|lut-03|3月2日|" +
			"2-ožu|bře-45|3.veebr|1-јан",
		"formula":    "Err:502|#NOM?|#¡REF!|#Н/Д|#DIV/0!",
		"apostrophe": "'KET-2|'47 Brand",
	} {
		for key := range strings.SplitSeq(keys, "|") {
			wantRefusal(t, saved("KET-2", key), Format{}, 3, cause)
		}
	}
}

func TestSoundKeysAreNotDoubted(t *testing.T) {
	const keys = "SoMa|Colgate Total 75ml|Trailer|2.608.595.053|01-02-03|SET-02|set-2|pro-12|led-40|" +
		"gen 2|PÓŁKA|PAMÄŤ|TĚŠÍN|NŮŽ|" +
		"l’école|Größe|чай|тапчан|дії|Ні|茅台|1楼|猫|抹茶|ΚΑΦΕΣ|קפה|قهوة|ÇAY|김치"
	for key := range strings.SplitSeq(keys, "|") {
		wantRead(t, "sku;qty\n"+key+";1\n", Format{}, key+"=1")
	}
}

func TestAKeyThatAnyCodePageHasSpoiledIsRefused(t *testing.T) {
	spoil := func(page encoding.Encoding, keys ...string) {
		for _, key := range keys {
			if spoiled, _ := page.NewDecoder().String(key); utf8.ValidString(spoiled) && doubt(spoiled) == "" {
				t.Errorf("%v makes %q of %q, which passes", page, spoiled, key)
			}
		}
	}
	for _, page := range codePages {
		spoil(page, "Käse", "KÄSE", "north/café", "Łódź", "чай-1", "καφές", "Joe’s", "קפה", "çay")
	}
	for _, page := range wideCodePages {
		spoil(page, "抹茶", "s1/绿茶", "コーヒー")
	}
}

func TestAGuardComesOffAMixedCodeAndTheRecordKeepsItsName(t *testing.T) {
	const text = "sku,qty\n'00418,1\n'00417-B,2\n"
	format := Format{Key: "north/{sku}"}
	wantRead(t, text, format, "north/00417-B=2 north/00418=1")
	if s := checkedAs(t, format, text); !strings.HasSuffix(s.recordKey(), "/north/") || s.manner == "tidied keys" {
		t.Errorf("the record is %q, in the manner %q", s.recordKey(), s.manner)
	}
}

func TestAWordlikeDateIsRefusedExceptInAnExport(t *testing.T) {
	for _, key := range []string{"2-pro", "02.led", "2-sau-03"} {
		wantRefusal(t, "sku;qty\n"+key+";5\n", Format{}, 2, "date")
	}
	wantRead(t, "key,on_hand\n13-pro,5\n", Format{}, "13-pro=5")
	if cell := spelling("13-pro"); string(cell) != "13-pro" {
		t.Errorf("the key is exported as %s", cell)
	}
}
