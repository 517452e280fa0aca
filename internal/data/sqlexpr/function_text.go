package sqlexpr

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/sqlvalue"
)

func textFunctions() map[string]builtin {
	mapping := func(body body) builtin { return builtin{takes: takes{asText}, gives: stringOfArgs(0), body: body} }
	cutting := func(body body) builtin {
		return builtin{takes: takes{asText, asInteger}, gives: stringOfArgs(0), body: body}
	}
	measure := func(f func(string) int) builtin {
		return builtin{takes: takes{asText}, gives: anInteger, body: func(a *arguments) any { return f(a.text(0)) }}
	}
	return map[string]builtin{
		"length octet_length": measure(func(s string) int { return len(s) }),
		"bit_length":          measure(func(s string) int { return 8 * len(s) }),
		"crc32": {takes: takes{asText}, gives: always(types.Uint32), body: func(a *arguments) any {
			return crc32.ChecksumIEEE([]byte(a.text(0)))
		}},
		"ascii": measure(func(s string) int { return int((s + "\x00")[0]) }),
		"char_length character_length": {takes: takes{asText}, gives: anInteger, body: func(a *arguments) any {
			return a.unitsOf(0).count(a.text(0))
		}},
		"ord": {takes: takes{asText}, gives: anInteger, body: func(a *arguments) any {
			code := 0
			for _, b := range []byte(a.unitsOf(0).first(a.text(0), 1)) {
				code = code<<8 | int(b)
			}
			return code
		}},
		"upper ucase": mapping(func(a *arguments) any { return a.inCase(strings.ToUpper) }),
		"lower lcase": mapping(func(a *arguments) any { return a.inCase(strings.ToLower) }),
		"ltrim":       mapping(func(a *arguments) any { return strings.TrimLeft(a.text(0), " ") }),
		"rtrim":       mapping(func(a *arguments) any { return strings.TrimRight(a.text(0), " ") }),
		"reverse":     mapping(reverse),
		"replace":     mapping(replace),
		"quote":       {takes: takes{asText}, gives: stringOfArgs(0), seesNull: true, body: quote},
		"left":        cutting(func(a *arguments) any { return a.units().first(a.text(0), a.integer(1)) }),
		"right": cutting(func(a *arguments) any {
			return a.units().after(a.text(0), a.units().count(a.text(0))-max(a.integer(1), 0))
		}),
		"substring substr mid": cutting(substring),
		"repeat":               cutting(func(a *arguments) any { return a.repeat(a.text(0), a.integer(1)) }),
		"space":                {takes: takes{asInteger}, gives: aText, body: func(a *arguments) any { return a.repeat(" ", a.integer(0)) }},
		"concat":               {takes: takes{asText}, gives: stringType, body: func(a *arguments) any { return a.join(0, "", nil) }},
		"concat_ws": {takes: takes{asText}, gives: stringType, seesNull: true, body: func(a *arguments) any {
			if a.values[0] == nil {
				return nil
			}
			return a.join(1, a.text(0), nil)
		}},
		"make_set": {takes: takes{asBits, asText}, gives: stringType, seesNull: true, body: func(a *arguments) any {
			if a.values[0] == nil {
				return nil
			}
			return a.join(1, ",", func(i int) bool { return a.values[0].(uint64)>>(i-1)&1 == 1 })
		}},
		"elt": {takes: takes{asInteger, asText}, gives: stringType, seesNull: true, body: func(a *arguments) any {
			if a.values[0] == nil || a.integer(0) < 1 || !a.has(a.integer(0)) || a.values[a.integer(0)] == nil {
				return nil
			}
			return a.text(a.integer(0))
		}},
		"export_set":      {takes: takes{asBits, asText, asText, asText, asInteger}, gives: stringType, body: exportSet},
		"lpad":            {takes: takes{asText, asInteger, asText}, gives: stringOfArgs(0), body: pad(true)},
		"rpad":            {takes: takes{asText, asInteger, asText}, gives: stringOfArgs(0), body: pad(false)},
		"insert":          {takes: takes{asText, asInteger, asInteger, asText}, gives: stringOfArgs(0), body: splice},
		"substring_index": {takes: takes{asText, asText, asInteger}, gives: stringOfArgs(0), body: substringIndex},
		"hex":             {takes: takes{asHexed}, gives: aText, body: hexadecimal},
		"unhex": {takes: takes{asText}, gives: always(types.LongBlob), body: func(a *arguments) any {
			if bytes, err := hex.DecodeString("0"[:len(a.text(0))%2] + a.text(0)); err == nil {
				return bytes
			}
			return a.wrongValue()
		}},
	}
}

// stringOfArgs is the type of a string that takes its character set from one argument.
func stringOfArgs(at int) resultType {
	return func(ctx *sql.Context, args []sql.Expression) sql.Type { return stringType(ctx, args[at:at+1]) }
}

// units says whether positions in a string count bytes. Otherwise they count characters.
type units bool

func (a *arguments) units() units { return units(a.binary) }

func (a *arguments) unitsOf(i int) units { return units(isBytes(a.call.args[i].Type(a.ctx))) }

func (bytes units) count(s string) int {
	if bytes {
		return len(s)
	}
	return utf8.RuneCountInString(s)
}

// first returns as many of n units as s has.
func (bytes units) first(s string, n int) string {
	if bytes || n >= len(s) {
		return s[:max(min(n, len(s)), 0)]
	}
	for at := range s {
		if n--; n < 0 {
			return s[:at]
		}
	}
	return s
}

func (bytes units) after(s string, n int) string { return s[len(bytes.first(s, n)):] }

func (a *arguments) inCase(change func(string) string) string {
	if a.binary {
		return a.text(0)
	}
	return change(a.text(0))
}

func (a *arguments) repeat(s string, count int) any {
	if count = max(count, 0); !a.fits(count, len(s)) {
		return nil
	}
	return strings.Repeat(s, count)
}

// join joins the arguments from a position on that are chosen and not NULL.
func (a *arguments) join(from int, separator string, chosen func(int) bool) any {
	parts, size := make([]string, 0, len(a.values)), -len(separator)
	for i := from; a.has(i); i++ {
		if a.values[i] != nil && (chosen == nil || chosen(i)) {
			parts = append(parts, a.text(i))
			size += len(separator) + len(parts[len(parts)-1])
		}
	}
	if !a.fits(1, size) {
		return nil
	}
	return strings.Join(parts, separator)
}

func reverse(a *arguments) any {
	text := a.text(0)
	reversed := make([]byte, len(text))
	for text != "" {
		unit := a.units().first(text, 1)
		text = text[len(unit):]
		copy(reversed[len(text):], unit)
	}
	return string(reversed)
}

func replace(a *arguments) any {
	text, old, with := a.text(0), a.text(1), a.text(2)
	if old == "" {
		return text
	} else if !a.fits(1, len(text)+strings.Count(text, old)*(len(with)-len(old))) {
		return nil
	}
	return strings.ReplaceAll(text, old, with)
}

var quoting = strings.NewReplacer(`\`, `\\`, `'`, `\'`, "\x00", `\0`, "\x1a", `\Z`)

func quote(a *arguments) any {
	if a.values[0] == nil {
		return "NULL"
	}
	return "'" + quoting.Replace(a.text(0)) + "'"
}

func substring(a *arguments) any {
	text, skipped := a.text(0), a.integer(1)
	if skipped < 0 {
		skipped += a.units().count(text)
	} else {
		skipped--
	}
	if skipped < 0 {
		return ""
	}
	return a.units().first(a.units().after(text, skipped), a.integerOr(2, len(text)))
}

func substringIndex(a *arguments) any {
	text, delimiter, count := a.text(0), a.text(1), a.integer(2)
	if delimiter == "" || count == 0 {
		return ""
	}
	start, end := -len(delimiter), len(text)
	for ; count > 0; count-- {
		at := strings.Index(text[start+len(delimiter):], delimiter)
		if start += len(delimiter) + at; at < 0 {
			return text
		} else if count == 1 {
			return text[:start]
		}
	}
	for ; count < 0; count++ {
		if end = strings.LastIndex(text[:end], delimiter); end < 0 {
			return text
		}
	}
	return text[end+len(delimiter):]
}

func pad(left bool) body {
	return func(a *arguments) any {
		text, length, filler := a.text(0), a.integer(1), a.text(2)
		missing := length - a.units().count(text)
		switch {
		case length < 0:
			return nil
		case missing <= 0:
			return a.units().first(text, length)
		case filler == "":
			return ""
		case !a.fits(missing, 1):
			return nil
		}
		padding := a.units().first(strings.Repeat(filler, missing/a.units().count(filler)+1), missing)
		if left {
			return padding + text
		}
		return text + padding
	}
}

func splice(a *arguments) any {
	text, at, length := a.text(0), a.integer(1), a.integer(2)
	if at < 1 || at > a.units().count(text) {
		return text
	} else if length < 0 {
		length = len(text)
	}
	return a.units().first(text, at-1) + a.text(3) + a.units().after(a.units().after(text, at-1), length)
}

func exportSet(a *arguments) any {
	separator, count := ",", min(uint(a.integerOr(4, 64)), 64)
	if a.has(3) {
		separator = a.text(3)
	}
	each := &arguments{ctx: a.ctx, call: a.call, values: make([]any, count)}
	for i := range each.values {
		each.values[i] = a.values[2-a.values[0].(uint64)>>i&1]
	}
	return each.join(0, separator, nil)
}

// asHexed is the argument of HEX, which spells a number's bits and anything else's text.
func asHexed(ctx *sql.Context, e sql.Expression) sql.Expression {
	if isNumber(e.Type(ctx)) {
		return e
	}
	return asText(ctx, e)
}

func hexadecimal(a *arguments) any {
	if text, ok := sqlvalue.Scalar(a.values[0]).(string); ok {
		return fmt.Sprintf("%X", text)
	}
	bits, _ := sqlvalue.BitsOf(nil, a.values[0])
	return fmt.Sprintf("%X", bits)
}

// searchFunctions are those that compare strings, under the collation of their arguments.
func searchFunctions() map[string]definition {
	return map[string]definition{
		"locate": locate(0, 1),
		"instr":  locate(1, 0),
		"strcmp": func(ctx *sql.Context, args []sql.Expression) *call {
			typ := stringType(ctx, args)
			key, texts := orderKey(typ), mapped(ctx, args, asComparedText(typ, forOrder))
			return operator("", types.Int64, func(a *arguments) any { return strings.Compare(key(a.text(0)), key(a.text(1))) }, texts...)
		},
		"find_in_set": func(ctx *sql.Context, args []sql.Expression) *call {
			typ := stringType(ctx, args)
			padded := orderKey(typ)
			key := func(text string) string { return padded(text + ",") } // unlike =, it counts the spaces at the end
			outdated := isUnrevised(ctx) && padded("a ") == padded("a")
			if outdated {
				key = padded
			}
			c := operator("", types.Int64, func(a *arguments) any {
				wanted, place := key(a.text(0)), 0
				for element := range strings.SplitSeq(a.text(1), ",") {
					if place++; a.text(1) != "" && key(element) == wanted {
						return place
					}
				}
				return 0
			}, mapped(ctx, args, asComparedText(typ, forEquality))...)
			c.outdated = outdated
			return c
		},
		"field": field,
	}
}

// orderKey returns what turns the strings of a type into bytes that compare as they do.
func orderKey(t sql.Type) func(string) string {
	collation := t.(sql.StringType).Collation()
	switch {
	case isBytes(t) || collation == sql.Collation_Default:
		return func(s string) string { return s }
	case orderOf(collation) != "":
		return func(s string) string { return string(codec.OrderKey(orderOf(collation), []byte(s))) }
	default:
		return weights(t)
	}
}

// weights returns what turns each character into its weight under a type's collation.
func weights(t sql.Type) func(string) string {
	weight := t.(sql.StringType).Collation().Sorter()
	return func(s string) string {
		var key []byte
		for _, r := range s {
			w := weight(r) // with one byte that tells where it starts
			key = append(key, 0x80|byte(w>>28), byte(w>>21)&0x7f, byte(w>>14)&0x7f, byte(w>>7)&0x7f, byte(w)&0x7f)
		}
		return string(key)
	}
}

// locate goes by the collation of the text that is searched, whatever the other has.
func locate(needle, haystack int) definition {
	return func(ctx *sql.Context, args []sql.Expression) *call {
		typ := stringType(ctx, args[haystack:haystack+1])
		in, key := units(isBytes(typ)), orderKey(typ)
		return operator("", types.Int64, func(a *arguments) any {
			start, text := a.integerOr(2, 1), a.text(haystack)
			if start < 1 || start-1 > in.count(text) {
				return 0
			}
			text = in.after(text, start-1)
			at := strings.Index(text, a.text(needle))
			if !ComparesBytes(typ) {
				at = indexByKey(a.ctx, text, a.text(needle), key, !strings.Contains(typ.(sql.StringType).Collation().Name(), "general"))
			}
			if err := a.ctx.Err(); err != nil {
				return err
			} else if at < 0 {
				return 0
			}
			return start + in.count(text[:at])
		}, takes{asText, asText, asInteger}.convert(ctx, args)...)
	}
}

// indexByKey is strings.Index under a collation. Like MySQL, it tries only parts of as many bytes as the needle has,
// so 'a' is not found in 'å'. With cuts, a character that is cut off at the end counts for nothing.
func indexByKey(ctx *sql.Context, text, needle string, key func(string) string, cuts bool) int {
	const end = "|" // so that trailing spaces count
	wanted := key(needle + end)
	for at := 0; at+len(needle) <= len(text) && ctx.Err() == nil; at++ {
		if part := text[at : at+len(needle)]; part == needle || (cuts && utf8.RuneStart(text[at]) || utf8.ValidString(part)) && key(strings.ToValidUTF8(part, "")+end) == wanted {
			return at
		}
	}
	return -1
}

// field compares all its arguments as strings under the first one's collation, as exact numbers or as DOUBLEs.
func field(ctx *sql.Context, args []sql.Expression) *call {
	given := nonNull(ctx, args)
	as, equal := asDouble, func(a *arguments, i int) bool { return a.double(0) == a.double(i) }
	if !hasType(ctx, given, isNumber) {
		typ := stringType(ctx, args[:1])
		key := orderKey(typ)
		as, equal = asComparedText(typ, forEquality), func(a *arguments, i int) bool { return key(a.text(0)) == key(a.text(i)) }
	} else if allOfType(ctx, given, isExact) {
		as, equal = asItIs, func(a *arguments, i int) bool { return a.decimal(0).Cmp(a.decimal(i)) == 0 }
	}
	c := operator("", types.Int64, func(a *arguments) any {
		for i := 1; a.values[0] != nil && a.has(i); i++ {
			if a.values[i] != nil && equal(a, i) {
				return i
			}
		}
		return 0
	}, mapped(ctx, slices.Clone(args), as)...)
	c.seesNull = true
	return c
}

// fromCodes is CHAR, which gives bytes unless it names a character set.
func fromCodes(ctx *sql.Context, characterSet string, codes []sql.Expression) sql.Expression {
	typ, using, set := sql.Type(types.LongBlob), "", strings.ToLower(characterSet)
	if set != "" && set != "binary" {
		typ, using = types.LongText, " using "+characterSet
	}
	c := operator("char(%s"+strings.Repeat(", %s", len(codes)-1)+using+")", typ, func(a *arguments) any {
		var text []byte
		for i, code := range a.values {
			if code != nil {
				bytes := binary.BigEndian.AppendUint32(nil, uint32(a.integer(i)))
				text = append(text, bytes[min(bits.LeadingZeros32(uint32(a.integer(i)))/8, 3):]...)
			}
		}
		if !a.binary && !isForeign(set) && !validText(a.ctx, string(text)) {
			return nil
		}
		return string(text)
	}, mapped(ctx, codes, asInteger)...)
	if c.seesNull = true; slices.Contains(unlikeASCII, set) {
		return refused(ctx, c, "CHAR … USING "+set)
	}
	return encodedIn(ctx, c, set)
}

// trim removes a string, as often as it stands there, from the "leading" or the "trailing" side, or from "both".
func trim(ctx *sql.Context, side string, operands ...sql.Expression) sql.Expression {
	operands = mapped(ctx, operands, asText)
	return operator("trim("+side+" %[2]s from %[1]s)", stringType(ctx, operands[:1]), func(a *arguments) any {
		text, part := a.text(0), a.text(1)
		for found := part != "" && side != "trailing"; found; {
			text, found = strings.CutPrefix(text, part)
		}
		for found := part != "" && side != "leading"; found; {
			text, found = strings.CutSuffix(text, part)
		}
		return text
	}, operands...)
}
