package bulk

import (
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"
)

func TestAKeyThatIsProbablyAnAccidentIsRefused(t *testing.T) {
	for cause, keys := range map[string]string{
		"totals":      "Grand Total (2 items)|Sub Total North|SubTotal|Total(2)|SOMA",
		"label":       "TRAILER",
		"rounded":     "4.006381333931E12",
		"as a number": "4.006.381.333.931|4 006 381 333 931",
		"date":        "1/2/2003|01.02.2003|2003-01-02|2-Mar-24|2-Mar|02 Sept.|Mar-02|Oct 2",
		"formula":     "Err:502|#NOM?|#¡REF!|#Н/Д|#DIV/0!",
		"apostrophe":  "'KET-2|'47 Brand",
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

func TestAKeyThatWindows1252HasSpoiledIsRefused(t *testing.T) {
	for _, key := range []string{"Käse", "KÄSE", "north/café", "чай-1", "καφές", "Joe’s", "çay"} {
		if spoiled, _ := charmap.Windows1252.NewDecoder().String(key); doubt(spoiled) == "" {
			t.Errorf("%q, which was %q, passes", spoiled, key)
		}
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

func TestAnExportIsReadExactlyThoughItsReleaseEscapedMoreKeys(t *testing.T) {
	const rows = `"'02.%20Mrz",1` + "\n" + `"'2-set",2` + "\n" + `"'K√§se",3` + "\n" + `"'gen-02",4` + "\n"
	for _, exact := range []bool{false, true} {
		wantRead(t, exportHeader+rows, Format{ExactKeys: exact}, "02. Mrz=1 2-set=2 K√§se=3 gen-02=4")
	}
	wantRefusal(t, exportHeader+`"'47 Brand",1`+"\n", Format{}, 2, "apostrophe")
	wantRefusal(t, "sku,qty\n"+`"'gen-02",1`+"\n", Format{}, 2, "apostrophe")
}
