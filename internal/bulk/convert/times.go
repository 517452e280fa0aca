package convert

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"time"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// Lengths of time, in microseconds.
const (
	second = 1_000_000
	minute = 60 * second
	hour   = 60 * minute
	day    = 24 * hour

	maxTime      = 838*hour + 59*minute + 59*second
	maxTimestamp = (math.MaxInt32+1)*second - 1
	minDateTime  = -719_528 * day    // 0000-01-01
	maxDateTime  = 2_932_897*day - 1 // 9999-12-31
)

var errNotTime = errors.New("is not a valid time")

// instant is DATE, DATETIME, TIMESTAMP or TIME.
type instant struct {
	schema.Type
	spelling
	clues
	unit int64 // that values are rounded to
}

func newInstant(t schema.Type, s spelling) *instant {
	return &instant{Type: t, spelling: s, unit: int64(powersOfTen[6-t.Scale])}
}

func (t *instant) parse(v *codec.Value, field *format.Field) error {
	micros, ok := readPlainDateTime(field.Text)
	absolute := false // micros is since the epoch, and not on the session's clock
	if !ok || t.order == "ydm" {
		var err error
		if micros, absolute, err = t.readDateTime(field); err != nil {
			return err
		}
		micros = floor(micros+t.unit/2, t.unit)
	}
	v.Int = micros
	if t.Kind == schema.Timestamp {
		return t.finishTimestamp(v, absolute)
	}
	if absolute {
		*v = sqltype.FromUTC(*v, t.zone)
	}
	if v.Int < minDateTime || v.Int > maxDateTime {
		return outOfRange(t.Type)
	}
	if t.Kind == schema.Date {
		v.Int = floor(v.Int, day) / day
	}
	return nil
}

func (t *instant) finishTimestamp(v *codec.Value, absolute bool) error {
	if wall := v.Int; !absolute && t.zone != time.UTC {
		if *v = sqltype.ToUTC(*v, t.zone); sqltype.FromUTC(*v, t.zone).Int != wall {
			return fmt.Errorf("is a time that the clocks of %s %w", t.zone, ErrSkipped)
		}
	}
	if v.Int < second || v.Int > maxTimestamp {
		return outOfRange(t.Type)
	}
	return nil
}

func floor(micros, unit int64) int64 { return micros - (micros%unit+unit)%unit }

// readPlainDateTime is the fast path, for a valid YYYY-MM-DD[ hh:mm:ss].
func readPlainDateTime(b []byte) (micros int64, ok bool) {
	if len(b) != 10 && len(b) != 19 || b[4] != '-' || b[7] != '-' {
		return 0, false
	}
	century, year := twoDigits(b[0], b[1]), twoDigits(b[2], b[3])
	days, ok := daysOf(100*century+year, twoDigits(b[5], b[6]), twoDigits(b[8], b[9]))
	ok = ok && century < 100 && year < 100
	if len(b) < 19 {
		return days * day, ok
	}
	h, m, s := twoDigits(b[11], b[12]), twoDigits(b[14], b[15]), twoDigits(b[17], b[18])
	ok = ok && (b[10] == ' ' || b[10] == 'T') && b[13] == ':' && b[16] == ':' && h < 24 && m < 60 && s < 60
	return days*day + int64(3600*h+60*m+s)*second, ok
}

// twoDigits returns 100 unless both are digits.
func twoDigits(tens, ones byte) int {
	if isDigit(tens) && isDigit(ones) {
		return int(tens-'0')*10 + int(ones-'0')
	}
	return 100
}

// readDateTime reads a date, and then perhaps a time of day and an offset from UTC.
func (t *instant) readDateTime(field *format.Field) (micros int64, absolute bool, err error) {
	b, order := bytes.TrimSpace(field.Text), t.order
	if field.Typed && !t.inSQL {
		order = ""
	}
	var days int64
	if plain, ok := readPlainDateTime(b[:min(len(b), 10)]); ok && order != "ydm" && len(b) > 10 && !isDigit(b[10]) {
		days, b = plain/day, b[10:]
	} else if days, b, t.shown, err = readDate(b, order, t.firstYear); err != nil && t.inSQL {
		return 0, false, errNotDate
	} else if err != nil {
		return 0, false, err
	}
	if len(b) == 0 {
		return days * day, false, nil
	}
	if b[0] == 'T' || b[0] == ',' || b[0] == '-' && !t.inSQL && hasPoints(b[1:]) { // Db2 writes the dash
		b = b[1:]
	}
	clock, b, ok := t.readClock(bytes.TrimLeft(b, " "))
	if !ok || clock.hours > 23 || clock.compact && clock.digits != 6 {
		return 0, false, errors.New("has no valid time of day after its date")
	}
	micros = days*day + clock.micros()
	if len(b) == 0 {
		return micros, false, nil
	}
	b = bytes.TrimLeft(b, " ")
	offset, ok := readOffset(b)
	if !ok && !t.inSQL && bytes.ContainsRune(b, '/') {
		return inRegion(micros, b)
	}
	if !ok {
		return 0, false, errors.New("ends in something other than an offset from UTC, such as +02:00 or Z")
	}
	return micros - offset, true, nil
}

// inRegion takes a time on the clocks of a named zone, as Oracle writes one: EUROPE/OSLO.
func inRegion(wall int64, name []byte) (micros int64, absolute bool, _ error) {
	zone, err := sqltype.Zone(string(name))
	if err != nil {
		return 0, false, errors.New("ends in the name of no known time zone")
	}
	v := sqltype.ToUTC(codec.Value{Int: wall}, zone)
	if sqltype.FromUTC(v, zone).Int != wall {
		return 0, false, fmt.Errorf("is a time that the clocks of %s %w", zone, ErrSkipped)
	}
	// The second such moment would have the offset that the zone has afterwards.
	afterwards := sqltype.FromUTC(codec.Value{Int: v.Int + day}, zone).Int - (v.Int + day)
	if again := wall - afterwards; again != v.Int && sqltype.FromUTC(codec.Value{Int: again}, zone).Int == wall {
		return 0, false, fmt.Errorf("is a time that the clocks of %s show twice: export it with its offset", zone)
	}
	return v.Int, true, nil
}

func readOffset(b []byte) (micros int64, ok bool) {
	if string(b) == "Z" || string(b) == "UTC" || string(b) == "GMT" {
		return 0, true
	}
	if len(b) < 3 || b[0] != '+' && b[0] != '-' {
		return 0, false
	}
	hours, minutes, seconds := twoDigits(b[1], b[2]), 0, 0
	if len(b) == len("-07:52:58") && b[3] == ':' && b[6] == ':' { // local mean time, as Spark and PostgreSQL write old instants
		b, seconds = b[:6], twoDigits(b[7], b[8])
	}
	if rest := bytes.TrimPrefix(b[3:], []byte(":")); len(rest) == 2 {
		minutes = twoDigits(rest[0], rest[1])
	} else if len(b) > 3 {
		return 0, false
	}
	magnitude := uint64(hours*hour + minutes*minute + seconds*second)
	return signed(magnitude, b[0] == '-'), minutes < 60 && seconds < 60 && magnitude <= 14*hour
}

// clock is a time as written.
type clock struct {
	hours, minutes, seconds, fraction uint64
	// compact is set if it has no colons, and digits counts those before the first or the point.
	compact bool
	digits  int
}

func (c clock) micros() int64 {
	return int64(c.hours*hour + c.minutes*minute + c.seconds*second + c.fraction)
}

// hasPoints reports whether b begins as a time of Oracle's or Db2's does: h.mm.ss.
func hasPoints(b []byte) bool {
	_, n := leadingDigits(0, b)
	if b = b[n:]; n == 0 || n > 2 || len(b) < len(".mm.ss") || b[0] != '.' || b[3] != '.' {
		return false
	}
	return twoDigits(b[1], b[2]) < 100 && twoDigits(b[4], b[5]) < 100 && (len(b) == len(".mm.ss") || !isDigit(b[6]))
}

// hasClock reports whether a time of day follows the date that b begins with.
func hasClock(b []byte) bool {
	_, rest, _ := splitDate(b, "")
	return bytes.ContainsRune(b, ':') || hasPoints(bytes.TrimLeft(rest, "T,- "))
}

// readClock reads h:m[:s[.f]], hhmmss[.f] or in a file h.mm.ss[.f], and then perhaps AM or PM.
func (t *instant) readClock(b []byte) (c clock, rest []byte, ok bool) {
	separator := byte(':')
	if !t.inSQL && hasPoints(b) {
		separator = '.'
	}
	c.hours, c.digits = leadingDigits(0, b)
	if c.digits == 0 || c.digits > 9 {
		return c, nil, false
	}
	b = b[c.digits:]
	parts := 1
	for _, part := range []*uint64{&c.minutes, &c.seconds} {
		if len(b) < 2 || b[0] != separator || !isDigit(b[1]) {
			break
		}
		var n int
		*part, n = leadingDigits(0, b[1:min(len(b), 3)])
		b, parts = b[1+n:], parts+1
	}
	if c.compact = parts == 1; c.compact {
		c.hours, c.minutes, c.seconds = c.hours/10000, c.hours/100%100, c.hours%100
	}
	if len(b) > 0 && b[0] == '.' && parts != 2 || len(b) > 0 && b[0] == ',' && parts == 3 {
		c.fraction, b = readFraction(b[1:])
	}
	// Recent spreadsheets put a narrow space before AM and PM.
	if after := bytes.TrimLeft(b, " \u00A0\u202F"); beginsWithHalfOfDay(after) {
		if c.compact || c.hours < 1 || c.hours > 12 {
			return c, nil, false
		}
		if c.hours %= 12; after[0]|0x20 == 'p' {
			c.hours += 12
		}
		b = after[2:]
	}
	return c, b, c.minutes < 60 && c.seconds < 60
}

// beginsWithHalfOfDay tells AM and PM from the name of a zone, such as America/Lima.
func beginsWithHalfOfDay(b []byte) bool {
	return len(b) >= 2 && b[1]|0x20 == 'm' && (b[0]|0x20 == 'a' || b[0]|0x20 == 'p') && !bytes.HasPrefix(b[len(leadingLetters(b)):], []byte("/"))
}

// readFraction rounds the digits after a point to microseconds.
func readFraction(b []byte) (micros uint64, rest []byte) {
	tenths, n := leadingDigits(0, b[:min(len(b), 7)])
	_, all := leadingDigits(0, b)
	return (tenths*powersOfTen[7-n] + 5) / 10, b[all:]
}

// parseTime reads a TIME: [-][days ]clock, or the time of day of a DATETIME.
func (t *instant) parseTime(v *codec.Value, field *format.Field) error {
	b, negative := cutMinus(bytes.TrimSpace(field.Text))
	days, n := leadingDigits(0, b)
	hasDays := n > 0 && n <= 2 && len(b) > n+1 && b[n] == ' ' && isDigit(b[n+1])
	if hasDays {
		b = b[n+1:]
	} else {
		days = 0
	}
	c, rest, ok := t.readClock(b)
	if hasDays && c.compact { // "3 12" is three days and twelve hours
		c, ok = clock{hours: c.seconds}, ok && c.digits <= 2 && c.fraction == 0
	}
	micros := int64(days*day) + c.micros()
	if !ok || len(rest) > 0 {
		whole, absolute, err := t.readDateTime(field)
		if err != nil || absolute || !hasClock(b) {
			return errNotTime
		}
		micros = whole - floor(whole, day)
	}
	if micros > maxTime {
		return outOfRange(t.Type)
	}
	v.Int = signed(uint64(floor(micros+t.unit/2, t.unit)), negative)
	return nil
}
