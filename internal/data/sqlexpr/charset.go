package sqlexpr

import (
	"slices"
	"strings"
	"unicode"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlvalue"
)

// All that reads a text takes it for UTF-8. So text in another character set serves only as bytes, or if it is ASCII.

// readBytes are the functions that read nothing of a text but its bytes.
const readBytes = "hex length octet_length bit_length ascii crc32 md5 sha sha1 sha2 to_base64 compress"

// unlikeASCII are the character sets that encode it otherwise.
var unlikeASCII = []string{"ucs2", "utf16", "utf16le", "utf32", "swe7"}

const foreignText = "foreign text"

// isForeign tells the name, in lower case, of a character set that is neither UTF-8 nor binary.
func isForeign(set string) bool {
	return set != "" && set != "binary" && !strings.HasPrefix(set, "utf8")
}

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxASCII })
}

// convertUsing is CONVERT(e USING set). Bytes are taken to be in that set already.
func convertUsing(ctx *sql.Context, e sql.Expression, set string) (sql.Expression, error) {
	format := "convert(%s using " + set + ")"
	if c, ok := e.(*call); ok && c.name == foreignText && c.charset == sql.CharacterSet_ascii && !slices.Contains(unlikeASCII, set) {
		e = foreignBytes(ctx, e) // MySQL passes them on, whatever they are
	} else if set != "binary" {
		e = decoded(e)
	}
	if set == "binary" || set == "utf8mb4" {
		return castToString(ctx, format, e, set == "binary", -1), nil
	}
	known, err := sql.ParseCharacterSet(set)
	if err != nil || known.Encoder() == nil {
		return nil, fault.NotSupported("CONVERT … USING %s", set)
	}
	encoded := isBytes(e.Type(ctx))
	if encoded && slices.Contains(unlikeASCII, set) {
		return refused(ctx, e, "bytes as text in "+set), nil
	}
	c := operator(format, types.CreateLongText(known.DefaultCollation()), func(a *arguments) any {
		if encoded && isForeign(set) {
			return a.text(0)
		} else if encoded && !validText(a.ctx, a.text(0)) {
			return nil
		}
		var text []byte
		for _, r := range a.text(0) { // given more, the engine drops what follows an unknown character near the end
			text = append(text, known.Encoder().EncodeReplaceUnknown([]byte(string(r)))...)
		}
		return string(text)
	}, asText(ctx, e))
	c.ownCollation = true
	return encodedIn(ctx, ranked(c, constantCoercibility), set), nil // it yields to a column, as to any text in utf8mb4
}

// encodedIn takes an expression whose value has a set's bytes, and refuses those that UTF-8 reads otherwise.
func encodedIn(ctx *sql.Context, e sql.Expression, set string) sql.Expression {
	if !isForeign(set) {
		return e
	}
	c := wrap(foreignText, e, e.Type(ctx), func(ctx *sql.Context, value any) (any, error) {
		text, err := sqlvalue.StringOf(ctx, value)
		if !isASCII(text) || slices.Contains(unlikeASCII, set) {
			return nil, fault.NotSupported("the use of %s text that is not ASCII, other than as bytes,", set)
		}
		return text, err
	})
	c.charset, _ = sql.ParseCharacterSet(set) // an unknown one has no encoder
	return ranked(c, constantCoercibility)
}

// armenianMarks are armscii8's second codes for ASCII characters, which the engine lacks.
var armenianMarks = map[byte]byte{0xa4: ')', 0xa5: '(', 0xa9: '.', 0xab: ',', 0xac: '-', 0xff: '\''}

// decoded undoes encodedIn, for what converts the text to another set.
func decoded(e sql.Expression) sql.Expression {
	c, ok := e.(*call)
	if !ok || c.name != foreignText {
		return e
	}
	encoder := c.charset.Encoder()
	if encoder == nil || c.charset == sql.CharacterSet_Unspecified {
		return e
	}
	return wrap("decoded", c.args[0], types.LongText, func(ctx *sql.Context, value any) (any, error) {
		encoded, err := sqlvalue.StringOf(ctx, value)
		text, valid := encoder.Decode([]byte(encoded))
		if valid {
			return string(text), err
		}
		text = nil
		for _, b := range []byte(encoded) { // only a set of single bytes takes unknown ones
			character, known := encoder.Decode([]byte{b})
			if mark := armenianMarks[b]; mark != 0 && c.charset == sql.CharacterSet_armscii8 {
				character = []byte{mark}
			} else if !known {
				character = []byte("?")
			}
			text = append(text, character...)
		}
		return string(text), err
	})
}

// latin1Key sorts text in latin1 by its default collation. It is nil for any other expression.
func latin1Key(e sql.Expression) sql.Expression {
	c, ok := e.(*call)
	if !ok || c.name != foreignText || c.charset != sql.CharacterSet_latin1 {
		return nil
	}
	return collationKey(decoded(e), sql.Collation_latin1_swedish_ci.Name())
}

// foreignBytes undoes encodedIn, for what reads only bytes.
func foreignBytes(_ *sql.Context, e sql.Expression) sql.Expression {
	c, ok := e.(*call)
	if !ok || c.name != foreignText {
		return e
	}
	return wrap("foreign bytes", c.args[0], types.LongBlob, func(ctx *sql.Context, value any) (any, error) {
		text, err := sqlvalue.StringOf(ctx, value)
		return []byte(text), err
	})
}

// onlyASCII refuses the text that a CAST to a foreign set would change.
func onlyASCII(e sql.Expression, set string) sql.Expression {
	return wrap("only ascii", e, types.LongText, func(ctx *sql.Context, value any) (any, error) {
		text, err := sqlvalue.StringOf(ctx, value)
		if !isASCII(text) {
			return nil, fault.NotSupported("CAST to %s of text that is not ASCII", set)
		}
		return text, err
	})
}
