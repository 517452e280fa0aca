package convert

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"unicode"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

var (
	errNotHex       = errors.New("is not pairs of hexadecimal digits: check the option binary_format")
	errNotBase64    = errors.New("is not base64: check the option binary_format")
	errNotBytea     = errors.New(`is not a bytea value, which begins with \x: export with bytea_output = 'hex', or give the option binary_format`)
	errNotBracketed = errors.New("is not bytes as Spark writes them, such as [00 4B]: if it is a string, give binary_format = 'raw'")
)

// binaryString is BINARY, VARBINARY or one of the BLOB types.
type binaryString struct {
	schema.Type
	spelling        format.BinaryFormat
	decoded, padded []byte
	// suspects is nil if an option says how the column is spelt.
	suspects *suspects
}

func (t *binaryString) parse(v *codec.Value, field *format.Field) (err error) {
	if v.Bytes = field.Text; field.UTF8 { // Parquet has the bytes themselves
		if v.Bytes, err = t.decode(field); err != nil {
			return err
		}
	}
	switch missing := t.Length - int64(len(v.Bytes)); {
	case missing < 0 && t.suspects != nil && t.suspects.first.Likenesses.Doubt() != nil:
		return fmt.Errorf("%w for %s, and %w", ErrTooLong, t.Type, t.suspects.first.Likenesses.Doubt())
	case missing < 0:
		return fmt.Errorf("%w for %s: it has %d bytes", ErrTooLong, t.Type, len(v.Bytes))
	case missing > 0 && t.Fixed:
		t.padded = append(append(t.padded[:0], v.Bytes...), make([]byte, missing)...)
		v.Bytes = t.padded
	}
	return nil
}

func (t *binaryString) decode(field *format.Field) ([]byte, error) {
	text := field.Text
	switch t.spelling {
	case format.Base64:
		if !t.decodeBase64(text) {
			return nil, errNotBase64
		}
		return t.decoded, nil
	case format.Bytea, format.Hex:
		digits, isBytea := bytes.CutPrefix(text, []byte(`\x`))
		if !isBytea && t.spelling == format.Bytea {
			return nil, errNotBytea
		} else if !isBytea {
			digits = bytes.TrimPrefix(bytes.TrimPrefix(digits, []byte("0x")), []byte("0X"))
		}
		return t.decodeHex(digits, errNotHex)
	case format.Base64OrRaw:
		if t.mayBeBase64(text) {
			return nil, format.MayBeBase64
		}
	case format.Bracketed, "":
		if t.suspects != nil && t.suspects.doubt != nil && !field.Typed {
			return nil, t.suspects.doubt
		}
		if doubt := t.doubtOf(text); doubt != nil && t.spelling == "" && !field.Typed {
			return nil, doubt
		}
		// JSON has no bytes, and most of its writers use base64.
		if field.Delimiter == 0 && !field.Typed && t.mayBeBase64(text) && !isWord(text) {
			return nil, format.MayBeBase64
		} else if list, opens := bytes.CutPrefix(text, []byte("[")); opens && t.spelling == format.Bracketed {
			return t.decodeHex(bytes.ReplaceAll(bytes.TrimSuffix(list, []byte("]")), []byte(" "), nil), errNotBracketed)
		}
	case format.Raw:
	}
	return text, nil
}

func (t *binaryString) decodeHex(digits []byte, refusal error) (_ []byte, err error) {
	if t.decoded, err = hex.AppendDecode(t.decoded[:0], digits); err != nil {
		return nil, refusal
	}
	return t.decoded, nil
}

// doubtOf is the refusal of a text that may spell other bytes, or nil.
func (t *binaryString) doubtOf(text []byte) error {
	if t.mayBeBytea(text) {
		return format.MayBeHex
	} else if mayBeEscaped(text) {
		return format.MayBeEscaped
	}
	return nil
}

// mayBeBytea knows bytes as an export and PostgreSQL spell them.
func (t *binaryString) mayBeBytea(text []byte) bool {
	digits, found := bytes.CutPrefix(text, []byte(`\x`))
	if !found {
		return false
	}
	_, err := t.decodeHex(digits, errNotHex)
	return err == nil
}

// escapedBytes is printable ASCII in which every backslash begins the code of a byte.
var escapedBytes = regexp.MustCompile(`^([ -\[\]-~]|\\x[0-9A-F]{2})+$`)

func mayBeEscaped(text []byte) bool {
	return bytes.Contains(text, []byte(`\x`)) && escapedBytes.Match(text)
}

func (t *binaryString) decodeBase64(text []byte) bool {
	var err error
	t.decoded, err = base64.RawStdEncoding.AppendDecode(t.decoded[:0], bytes.TrimRight(text, "=\r\n"))
	return err == nil
}

func (t *binaryString) mayBeBase64(text []byte) bool {
	return len(text) > 0 && (len(text)%4 == 0 || bytes.Contains(text, []byte("\r\n"))) && t.decodeBase64(text)
}

// isWord knows the names, codes and digests that are base64 by chance: they have no padding, and few capitals or only capitals.
func isWord(text []byte) bool {
	return text[len(text)-1] != '=' && (!bytes.ContainsFunc(text[1:], unicode.IsUpper) || !bytes.ContainsFunc(text, unicode.IsLower))
}
