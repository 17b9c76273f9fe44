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

func TestAnExportSurvivesASpreadsheet(t *testing.T) {
	const changed = "31.250|007.10|14E2|1,5|.5|12%|(5)|$5|1 1/2|" +
		"3/4|12-2027|1-2-3|12:30|2027-01-02 10:00|MAR2|2Sept|true"
	const guarded = "s17/Mint paste Total|-40C|=1+1"
	for key := range strings.SplitSeq(changed+"|"+guarded, "|") {
		cell := string(appendKey(nil, key))
		if !strings.HasPrefix(cell, `"'`) {
			t.Errorf("%s is exported as %s", key, cell)
		}
		for _, saved := range []string{cell, strings.Trim(cell, `"`)} {
			for _, end := range []string{"\n", "\r\n"} {
				wantRead(t, "key,on_hand"+end+saved+",1"+end, Format{}, key+"=1")
				wantRead(t, "key,on_hand,held,shortfall"+end+saved+",1,0,0"+end, Format{}, key+"=1")
			}
		}
	}
	const kept = "4006381333931|17/4006381333931|17/0042|00417-B|14E|CUP.250|MARS2|market/2|13/14|001-002-003"
	for key := range strings.SplitSeq(kept, "|") {
		if cell := string(appendKey(nil, key)); cell != key {
			t.Errorf("%s is exported as %s", key, cell)
		}
	}
}

func BenchmarkAppendKey(b *testing.B) {
	for _, key := range []string{"store/017/p00012345", "17/4006381333931", "00417-B", "4006381333931"} {
		b.Run(key, func(b *testing.B) {
			for cell := []byte(nil); b.Loop(); {
				cell = appendKey(cell[:0], key)
			}
		})
	}
}
