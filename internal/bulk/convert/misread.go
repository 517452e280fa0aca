package convert

import (
	"cmp"
	"strings"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/sqlexpr"
)

// sightMisread notes a text to which releases up to 0.8 may have given another value. A key that they made of it is not today's.
func (r *respelt) sightMisread(text, spelt string) {
	if r.isSighted || !r.wasMisread(text, spelt) {
		return
	}
	r.isSighted = true
	for _, col := range r.sources {
		r.t.converter.misread = append(r.t.converter.misread, format.Sighting{Usage: format.Usage{Convention: format.OnceMisread, Column: col.Name}})
	}
}

// wasMisread errs towards yes. Those releases took the year to come first unless date_format said otherwise, and with
// no option, or for a YEAR or a clock, left the text to SQL.
func (r *respelt) wasMisread(text, spelt string) bool {
	s, inSQL := r.t.spelling, spelling{order: "ymd", firstYear: mysqlsFirstYear}
	switch {
	case r.isYear:
		former, err := inSQL.respellYear(text)
		return err != nil || former != spelt
	case r.as == sqlexpr.AsNumber:
		return false
	case r.as == sqlexpr.AsTime && !strings.Contains(text, ":"):
		return true
	case r.as == sqlexpr.AsClock:
		text = strings.TrimSuffix(strings.TrimSpace(text), "Z")
	}
	if s.order = cmp.Or(s.order, "ymd"); s.order == "ymd" && s.firstYear == 0 && !strings.HasSuffix(spelt, "+00:00") {
		if strings.ContainsFunc(text, func(c rune) bool { return c >= 'A' && c != 'T' }) { // SQL knows no month by its name, nor PM
			return true
		}
		s = inSQL
	}
	former, err := s.respellTime(text)
	return err != nil || former != spelt
}
