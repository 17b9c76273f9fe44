package bulk

import (
	"regexp"
	"strings"
)

// This file knows the dates that a spreadsheet makes of codes such as MAR2, 3-2 and 1-2-3.

var (
	// plainMonths are as spreadsheets shorten them in English, German, French, Spanish, Italian, Dutch and Portuguese,
	// but for those that are also words in codes. Beside any short number, they make a date.
	plainMonths = wordSet(`Jan Feb Mar Apr May Jun Jul Aug Sep Sept Oct Nov Dec Mrz Mär Mai Okt Dez
		janv févr mars avr mai juin juil août sept oct nov déc ene feb mar abr may jun jul ago sep dic
		apr giu ott jan mrt mei aug okt dec fev dez`)
	// otherMonths are the rest of those languages', and then those of Europe's other languages and some of Asia's,
	// mostly as in Unicode's CLDR. They make a date only in a spreadsheet's exact forms.
	otherMonths = wordSet(`gen mag lug set out Jän maj des tammi helmi maalis huhti touko kesä heinä elo syys loka
		marras joulu sty lut kwi cze lip sie wrz paź lis gru febr márc ápr máj jún júl szept ian iun iul noi
		Oca Şub Nis Haz Tem Ağu Eyl Eki Kas Ara Mei Agu Des янв фев мар апр май июн июл авг сен окт ноя дек
		січ лют бер кві тра чер лип сер вер жов лис гру Ιαν Φεβ Μαρ Απρ Μαϊ Ιουν Ιουλ Αυγ Σεπ Οκτ Νοε Δεκ Μαΐ
		sij velj ožu svi srp ruj úno bře kvě čvn čvc zář říj jaan veebr märts juuni juuli dets marts maijs jūn jūl
		kov geg liep rugp rugs lapkr gruod maí ágú nóv juni juli març maig juny xan maio xuño xul shk qer korr nën dhj
		Chw Ebr Meh Awst Rhag Feabh Márta Aib Meith Iúil Lún MFómh DFómh Samh Noll Mej Ġun Aww Diċ Peb Ogo
		Yan Fev Iyn Iyl Noy Dek yan iyn iyl avq noy dek февр март мая июнь июль сент нояб
		квіт трав черв серп жовт лист груд сту сак кра чэр ліп жні кас ліс сне яну юни юли
		јан феб мај јун јул сеп нов ное дец қаң ақп нау сәу мам мау шіл там қыр қаз қар жел
		იან თებ მარ აპრ მაი ივნ ივლ აგვ სექ ოქტ ნოე დეკ հնվ փտվ մրտ ապր մյս հնս հլս օգս սեպ հոկ նոյ դեկ`)
	// wordlikeMonths often begin real codes, such as pro-12 and led-40. They make a date only after a day,
	// or as datelike.go says.
	wordlikeMonths = numbered(
		"led sau saus urt Ion Ean Ene", "vas ots Fra", "Maw Mac", "tra dub bal pri api Abr", "Beal", "bir birž eka Hun",
		"lie uzt Gor Lul Hul", "kol rgp avg gush abu ag Ago Avg", "rgs sen sht ira Medi Sen", "spl spal tet urr Hyd Ott",
		"stu lap aza Tach Nob", "pro grd abe Dis")
)

const (
	dayPattern  = `(?:0?[1-9]|[12]\d|3[01])`
	yearPattern = `(?:19|20)\d\d`
)

var (
	// spelledDate matches 2-set, 2-Mar-24 and set-02, with any word for the month.
	spelledDate = regexp.MustCompile(`^(?:` + dayPattern + `(?:-|\. ?)(\pL+)\.?(?:[-. ](?:\d\d|` + yearPattern + `))?` +
		`|(\pL+)\.?[-.]\d\d)$`)
	// monthAndDay matches text that ends with January, or January 8.
	monthAndDay = regexp.MustCompile(`(?i)(^| )(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|` +
		`sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?)\.?( ` + dayPattern + `(st|nd|rd|th)?)?$`)
	// timeOfDay matches the end of 3/2/2027 0:00 and of 2027-03-02T00:00:00.000Z.
	// A key with any time but midnight is a slot.
	timeOfDay = regexp.MustCompile(`[ T](00?(:00){1,2}(\.0+)?Z?|12(:00){1,2} AM)$`)
	// numericDate matches 1/2/2003, 2003-01-02 and 3月2日. With a short year, as in 01-02-03, a shelf is likelier.
	numericDate = regexp.MustCompile(`^(?:` + dayPattern + `[-./]` + dayPattern + `[-./]` + yearPattern +
		`|` + yearPattern + `[-./]` + dayPattern + `[-./]` + dayPattern + `|\d\d?[月월] ?\d\d?[日일])$`)
)

func wordSet(words string) map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}

// numbered takes the words for each month in turn, and returns the month of each word.
func numbered(months ...string) map[string]int {
	numbers := map[string]int{}
	for i, words := range months {
		for word := range strings.FieldsSeq(words) {
			numbers[word] = i + 1
		}
	}
	return numbers
}

func isDate(key string) bool {
	beginsWithDigit := byteKinds[key[0]] == digitByte
	switch {
	case len(key) > len("02. Ιουλ. 2024") || allDigits(key):
		return false
	case isMonthAndNumber(key), beginsWithDigit && numericDate.MatchString(key):
		return true
	case !beginsWithDigit && strings.LastIndexAny(key, "-.") != len(key)-len("-02"): // spares most keys the search
		return false
	}
	match := spelledDate.FindStringSubmatch(key)
	return match != nil && (plainMonths[match[1]+match[2]] || otherMonths[match[1]+match[2]])
}

// isWordlikeDate matches 2-pro. Exports have never escaped such a key, so it is doubted only in other files.
func isWordlikeDate(key string) bool {
	if len(key) > len("02. Tach. 2024") || byteKinds[key[0]] != digitByte || allDigits(key) {
		return false
	}
	match := spelledDate.FindStringSubmatch(key)
	return match != nil && wordlikeMonths[match[1]] != 0
}

// isDateAndTime matches 2027-03-02 00:00:00, as a program writes a spreadsheet's date. Exports do not escape that either.
func isDateAndTime(key string) bool {
	mayBe := byteKinds[key[0]] == digitByte && strings.Contains(key, ":") && strings.ContainsAny(key, " T")
	return mayBe && numericDate.MatchString(timeOfDay.ReplaceAllString(key, ""))
}

// splitsDate reports whether the comma between two cells is that of a date, as in January 8, 2027.
func splitsDate(before, after string) bool {
	return strings.HasPrefix(after, " 20") && len(strings.TrimSpace(after)) == len("2027") && monthAndDay.MatchString(before)
}

// isMonthAndNumber matches 2-Mar, Mar-02 and 02. Mrz.
func isMonthAndNumber(key string) bool {
	const mostDigits = 2
	if len(key) > len("02. févr.") {
		return false
	}
	from, to := 0, len(key)
	for from < to && byteKinds[key[from]] == digitByte {
		from++
	}
	for from == 0 && to > 0 && byteKinds[key[to-1]] == digitByte {
		to--
	}
	if digits := len(key) - (to - from); digits == 0 || digits > mostDigits {
		return false
	}
	month := strings.Trim(key[from:to], "-. ")
	return len(month) < to-from && plainMonths[month]
}
