package bulk

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// These match the folded names that shops give to their columns.
var (
	countNames = regexp.MustCompile(`^((qty|quantity|stock)?onhand(current)?|(stock|inventory|variantinventory)?` +
		`(qty|quantity|count)|stock(level)?|units|(lager)?bestand|menge|anzahl|quantit[éà]|cantidad|voorraad|aantal)$`)
	productNames = regexp.MustCompile(`^(key|sku|id|gtin|ean|upc|isbn|barcode|code|item|product|variant|part|` +
		`material|article|artikel|produkt|produit|art[íi]culo|r[ée]f([ée]rence)?)` +
		`(sku|id|code|name|no|nr|number|nummer|s)?$`)
	skuNames   = regexp.MustCompile(`sku$`)
	placeNames = regexp.MustCompile(`^(location|store|source|warehouse|branch|shop|site|filiale|lager|standort|` +
		`magasin|tienda|negozio|winkel)(code|id|name|no|nr|number|nummer)?$`)
	// numberingNames end as the heading of any column of codes may, whatever is numbered: Art.-Nr., Item #.
	// They are not folded, since the end of a word matters.
	numberingNames = regexp.MustCompile(`(?i)^\D*(\pL\pL\.? ?#|[ .-](n[or]\.?|n[°º]|num\.|number|nummer))$`)
	stockTakeNames = regexp.MustCompile(`^(invent(ory|ur|aire|ario|aris)|stock(take|taking|list))$`)
	periodNames    = regexp.MustCompile(`^(date|datum|stand|asof|day|week|kw|month|year|jahr|period)$`)
)

// fold makes "On Hand" and "on_hand" the same name.
func fold(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || strings.ContainsRune("_-.()", r) {
			return -1
		}
		return unicode.ToLower(r)
	}, name)
}

func namesProducts(name string) bool { return productNames.MatchString(fold(name)) }

// columnsLike returns the columns that have one of these names.
func columnsLike(columns []string, names *regexp.Regexp) []string {
	return slices.DeleteFunc(slices.Clone(columns), func(name string) bool { return !names.MatchString(fold(name)) })
}

// chooseColumns follows the flags. Without them it takes the columns named key and on_hand or, of just two, the one
// that is named like a count and the other. It guesses no further: a SKU beside a location is only half of a key.
func chooseColumns(columns []string, format Format) (key template, count int, err error) {
	pair := len(columns) == len(header)
	countName := cmp.Or(format.Count, header[1])
	if format.Count == "" && pair && !slices.ContainsFunc(columns, numberLike.MatchString) {
		if likely := columnsLike(columns, countNames); len(likely) == 1 {
			countName = likely[0]
		}
	}
	count, err = findColumn(columns, countName)
	switch {
	case err != nil && format.Count == "":
		return nil, 0, errors.New("it is not clear which column has the count")
	case err != nil:
		return nil, 0, err
	case format.Key == "" && pair:
		return columnTemplate(1 - count), count, nil
	}
	key, err = parseTemplate(cmp.Or(format.Key, header[0]), columns)
	if err != nil && format.Key == "" {
		err = errors.New("it is not clear which columns make the key")
	} else if slices.Contains(key, part{column: count}) {
		err = fmt.Errorf("the column %q cannot be both the count and a part of the key", columns[count])
	}
	return key, count, err
}

// findColumn returns the place of the one column with this name. An exact match goes before a folded one.
func findColumn(columns []string, name string) (int, error) {
	for _, spell := range []func(string) string{strings.TrimSpace, fold} {
		named := func(column string) bool { return column != "" && spell(column) == spell(name) }
		if i := slices.IndexFunc(columns, named); i >= 0 {
			if slices.ContainsFunc(columns[i+1:], named) {
				return 0, fmt.Errorf("several columns are named %q", name)
			}
			return i, nil
		}
	}
	return 0, fmt.Errorf("no column is named %q", name)
}

// adviseFlags lists a file's columns, and the flags that its user most likely wants.
func adviseFlags(columns []string) string {
	const maxColumns = 100
	var listed []string
	for _, name := range columns[:min(len(columns), maxColumns)] {
		listed = append(listed, fmt.Sprintf("%.60q", name))
	}
	if len(columns) > maxColumns {
		listed = append(listed, fmt.Sprintf("and %d more", len(columns)-maxColumns))
	}
	first := func(names *regexp.Regexp) string { return cmp.Or(columnsLike(columns, names)...) }
	key := "{" + cmp.Or(first(skuNames), first(productNames), "COLUMN") + "}"
	if place := first(placeNames); place != "" {
		key = "{" + place + "}/" + key
	}
	return fmt.Sprintf("The columns are %s. Choose among them, as in --key %s --count %s --dry-run",
		strings.Join(listed, ", "), shellQuote(key), shellQuote(cmp.Or(first(countNames), "COLUMN")))
}

// shellQuote makes one word of text, on one line, for a command that the user may paste.
func shellQuote(text string) string {
	return "'" + strings.ReplaceAll(strings.Join(strings.Fields(text), " "), "'", `'\''`) + "'"
}

// template makes a key of a row's cells.
type template []part

// part of a template is its text or, if that is empty, a column's cell.
type part struct {
	text   string
	column int
}

func columnTemplate(column int) template { return template{{column: column}} }

// parseTemplate reads text such as {Location}/{SKU}. Text without braces is the name of one column.
func parseTemplate(text string, columns []string) (t template, err error) {
	rest := text
	if !strings.ContainsAny(text, "{}") {
		rest = "{" + text + "}"
	}
	for rest != "" {
		literal, inside, opened := strings.Cut(rest, "{")
		name, after, closed := strings.Cut(inside, "}")
		if opened != closed || strings.Contains(literal, "}") {
			return nil, fmt.Errorf("a brace in --key %q has no partner", text)
		}
		if literal != "" {
			t = append(t, part{text: literal})
		}
		if opened {
			column, err := findColumn(columns, name)
			if err != nil {
				return nil, err
			}
			t = append(t, part{column: column})
		}
		rest = after
	}
	return t, nil
}

// String goes into the name of an import's record, so it must not change.
func (t template) String() string {
	var text []byte
	for _, p := range t {
		text = fmt.Appendf(text, "%q%d", p.text, p.column)
	}
	return string(text)
}
