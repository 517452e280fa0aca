package convert

import (
	"bytes"
	"errors"
	"slices"
	"unicode"
	"unicode/utf8"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/schema"
)

var (
	errNotNumber   = errors.New("is not a number")
	errUnit        = errors.New("is not a number: a currency or percent sign would be lost, so save the file without it")
	errComma       = errors.New("is not a number: if the comma begins its decimals, set the option decimal_separator = ','")
	errOtherMarker = errors.New("is not a number with the given decimal_separator")
)

// number is the exact value of a numeral: 0.digits times ten to the power of magnitude.
type number struct {
	negative  bool
	digits    []byte // with no leading zero, and so empty for zero
	magnitude int
}

// numerals reads the numbers of one column in any spelling. The types have
// their own fast paths for the plainest one.
type numerals struct {
	schema.Type
	point byte // the option decimal_separator, exportersPoint, or 0
	clues
	// Scratch space.
	digits []byte
	marks  []mark
}

// exportersPoint stands for the point that only a dialect implies. An exporter groups no thousands, but may follow
// its session's locale, so a comma stays in doubt.
const exportersPoint = 1

// mark is a separator, and the number of digits before it.
type mark struct {
	symbol rune
	at     int
}

func newNumerals(t schema.Type, point byte) numerals { return numerals{Type: t, point: point} }

// maxExponent is past any value that a column holds, however many digits a field has.
const maxExponent = 1 << 28

func (n *numerals) read(field *format.Field) (number, error) {
	b, negative := cutSign(bytes.TrimSpace(field.Text))
	n.digits, n.marks = n.digits[:0], n.marks[:0]
	for len(b) > 0 && b[0]|0x20 != 'e' {
		symbol, size := utf8.DecodeRune(b)
		switch symbol {
		case '0', '1', '2', '3', '4', '5', '6', '7', '8', '9':
			n.digits = append(n.digits, b[0])
		case '.', ',', '\'', '’', ' ', '\u00A0', '\u202F':
			if n.marks = append(n.marks, mark{symbol, len(n.digits)}); len(n.marks) > maxMarks {
				return number{}, errNotNumber
			}
		default:
			if symbol == '%' || unicode.Is(unicode.Sc, symbol) {
				return number{}, errUnit
			}
			return number{}, errNotNumber
		}
		b = b[size:]
	}
	exponent, ok := readExponent(b)
	if !ok || len(n.digits) == 0 {
		return number{}, errNotNumber
	}
	whole, err := n.wholeDigits(field, len(b) > 0)
	significant := bytes.TrimLeft(n.digits, "0")
	if len(significant) == 0 {
		return number{negative: negative}, err
	}
	return number{negative, significant, whole - (len(n.digits) - len(significant)) + exponent}, err
}

// maxMarks is enough for the thousands of the largest DOUBLE.
const maxMarks = 104

// cutSign also knows the typographic minus, and accountants' parentheses.
func cutSign(b []byte) (rest []byte, negative bool) {
	if len(b) > 2 && b[0] == '(' && b[len(b)-1] == ')' {
		return b[1 : len(b)-1], true
	}
	switch symbol, size := utf8.DecodeRune(b); symbol {
	case '-', '−':
		return b[size:], true
	case '+':
		return b[size:], false
	}
	return b, false
}

// readExponent reads what is left of a numeral: nothing, or an exponent with its "e".
func readExponent(b []byte) (exponent int, ok bool) {
	if len(b) == 0 {
		return 0, true
	}
	b, sign := b[1:], 1
	if len(b) > 0 && (b[0] == '-' || b[0] == '+') {
		if b[0] == '-' {
			sign = -1
		}
		b = b[1:]
	}
	for _, c := range b {
		if !isDigit(c) {
			return 0, false
		}
		exponent = min(exponent*10+int(c-'0'), maxExponent)
	}
	return sign * exponent, len(b) > 0
}

// wholeDigits decides which mark, if any, is the decimal separator, and returns
// the number of digits before it.
func (n *numerals) wholeDigits(field *format.Field, hasExponent bool) (int, error) {
	if len(n.marks) == 0 {
		return len(n.digits), nil
	}
	point := n.point
	if field.Typed {
		point = '.'
	}
	byPoint, pointFits := n.readWith('.')
	byComma, commaFits := n.readWith(',')
	lone := n.marks[0].symbol
	if len(n.marks) > 1 {
		lone = 0
	}
	if point == exportersPoint {
		if point = '.'; lone == ',' && pointFits && commaFits {
			return 0, format.TwoNumbers
		} else if !pointFits && commaFits {
			return 0, errComma
		}
	}
	switch {
	case point == '.' && pointFits:
		return byPoint, nil
	case point == ',' && commaFits:
		return byComma, nil
	case !pointFits && !commaFits:
		return 0, errNotNumber
	case point != 0:
		return 0, errOtherMarker
	case !pointFits && lone == ',' && field.Delimiter != ';':
		// Where the comma is decimal, spreadsheets separate fields with semicolons.
		return 0, errComma
	case !pointFits:
		n.shown = format.DecimalComma
		return byComma, nil
	case !commaFits || lone == '.' && hasExponent:
		n.shown = format.DecimalPoint
		return byPoint, nil
	case byPoint == byComma:
		return byPoint, nil
	case lone == '.' && !n.mayMeanThousands(field):
		n.shown = format.PointOrThousands
		return byPoint, nil
	}
	return 0, format.TwoNumbers
}

// mayMeanThousands reports whether a numeral such as 1.200, which is SQL's own spelling, is in doubt. It
// is where the column keeps no decimals, or too few and the file's delimiter leaves the comma free for them.
func (n *numerals) mayMeanThousands(field *format.Field) bool {
	if n.Kind != schema.Int && n.Kind != schema.Decimal {
		return false
	}
	return n.Scale == 0 || n.Scale < 3 && (field.Delimiter == ';' || field.Delimiter == '\t' || field.Delimiter == '|')
}

// readWith tries point as the decimal separator. The other marks must then be
// one symbol that groups thousands, as in 1,234,567 or India's 12,34,567.
func (n *numerals) readWith(point rune) (whole int, fits bool) {
	groups, whole := n.marks, len(n.digits)
	if last := groups[len(groups)-1]; last.symbol == point {
		groups, whole = groups[:len(groups)-1], last.at
	}
	if len(groups) == 0 {
		return whole, true
	}
	symbol, end := groups[0].symbol, whole
	for i, m := range slices.Backward(groups) {
		size := end - m.at
		if m.symbol != symbol || size != 3 && (size != 2 || symbol != ',' || i == len(groups)-1) {
			return 0, false
		}
		end = m.at
	}
	return whole, symbol != point && end >= 1 && end <= 3 && n.digits[0] != '0'
}

// round returns the digits of the number times 10^scale, rounded half away
// from zero, or false if they are more than limit. It overwrites x.digits.
func (x number) round(scale, limit int) (digits []byte, ok bool) {
	keep := x.magnitude + scale
	if len(x.digits) == 0 || keep < 0 {
		return nil, true
	}
	if keep > limit {
		return nil, false
	}
	digits = x.digits
	for len(digits) <= keep {
		digits = append(digits, '0')
	}
	if digits[keep] < '5' {
		return digits[:keep], true
	}
	for i := keep - 1; i >= 0; i-- {
		if digits[i] != '9' {
			digits[i]++
			return digits[:keep], true
		}
		digits[i] = '0'
	}
	digits[keep], digits[0] = '0', '1'
	return digits[:keep+1], keep < limit
}

func isDigit(c byte) bool { return c-'0' <= 9 }

// leadingDigits adds the digits at the start of b to u, and counts them.
// The sum means nothing once there are more than 19 in all.
func leadingDigits(u uint64, b []byte) (sum uint64, n int) {
	for ; n < len(b) && isDigit(b[n]); n++ {
		u = u*10 + uint64(b[n]-'0')
	}
	return u, n
}
