package sqlexpr

import (
	"bytes"
	"compress/zlib"
	"encoding/base64"
	"encoding/binary"
	"io"
	"math"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/sqlvalue"
)

func encodingFunctions() map[string]builtin {
	ofText := func(gives resultType, f func(string) any) builtin {
		return builtin{takes: takes{asText}, gives: gives, body: func(a *arguments) any { return f(a.text(0)) }}
	}
	someBytes := always(types.LongBlob)
	return map[string]builtin{
		"to_base64": ofText(aText, func(text string) any {
			const lineLength = 76
			return string(bytes.Join(slices.Collect(slices.Chunk(base64.StdEncoding.AppendEncode(nil, []byte(text)), lineLength)), []byte("\n")))
		}),
		"from_base64": ofText(someBytes, func(text string) any {
			if decoded, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(text), "")); err == nil {
				return decoded
			}
			return nil
		}),
		"soundex": ofText(aText, soundex),
		"inet_aton": {takes: takes{asText}, gives: always(types.Uint64), body: func(a *arguments) any {
			if number := addressNumber(a.text(0)); number != nil {
				return number
			}
			return a.wrongValue()
		}},
		"inet_ntoa": {takes: takes{asInteger}, gives: aText, body: func(a *arguments) any {
			if n := a.integer(0); n >= 0 && n <= math.MaxUint32 {
				return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, uint32(n)))).String()
			}
			return a.wrongValue()
		}},
		"uncompress": {takes: takes{asText}, gives: someBytes, body: uncompress},
	}
}

func soundex(text string) any {
	const codes = "01230120022455012623010202"
	var result []rune
	last := '0'
	for _, letter := range text {
		code := '0'
		if letter <= unicode.MaxASCII {
			letter = unicode.ToUpper(letter)
		}
		if letter >= 'A' && letter <= 'Z' {
			code = rune(codes[letter-'A'])
		}
		if result == nil && unicode.IsLetter(letter) {
			result, last = append(result, letter), code
		} else if code != '0' && code != last {
			result, last = append(result, code), code
		}
	}
	if result == nil {
		return ""
	}
	return string(result) + "000"[min(len(result)-1, 3):]
}

var shortAddress = regexp.MustCompile(`^(\d*\.){0,3}\d+$`)

// addressNumber reads an IPv4 address, of which 127.1 is a short form.
func addressNumber(text string) any {
	if !shortAddress.MatchString(text) {
		return nil
	}
	var number uint64
	parts := strings.Split(text, ".")
	for i, part := range parts {
		if sqlvalue.Atoi(part) > math.MaxUint8 {
			return nil
		} else if i < len(parts)-1 {
			number |= uint64(sqlvalue.Atoi(part)) << (24 - 8*i)
		}
	}
	return number | uint64(sqlvalue.Atoi(parts[len(parts)-1]))
}

// uncompress reads no more than the length with which its argument starts.
func uncompress(a *arguments) any {
	data := []byte(a.text(0))
	if len(data) == 0 {
		return ""
	} else if len(data) <= 4 {
		return nil
	}
	size := int(binary.LittleEndian.Uint32(data))
	reader, err := zlib.NewReader(bytes.NewReader(data[4:]))
	if err != nil || !a.fits(size, 1) {
		return nil
	}
	if data, err = io.ReadAll(io.LimitReader(reader, int64(size)+1)); err != nil || len(data) > size {
		return nil
	}
	return data
}
