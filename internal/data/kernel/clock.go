package kernel

import (
	"regexp"
	"strings"
	"time"
)

// day is in microseconds, as a Clock is.
const day = 24 * 60 * 60 * 1e6

// The years 1 to 9999. The engine has rules of its own for the year 0.
const firstClock, lastClock = -719_162 * day, 2_932_897*day - 1

func (v *Value) inCalendar() bool { return v.Digits >= firstClock && v.Digits <= lastClock }

var (
	clockParts = map[string]func(time.Time) int{
		"year": time.Time.Year, "month": func(t time.Time) int { return int(t.Month()) }, "day": time.Time.Day, "hour": time.Time.Hour,
	}
	shiftName = regexp.MustCompile(`^date_(add|sub)\(%s, INTERVAL %s (\w+)\)$`)
	// fixedUnits are those of an INTERVAL that always have the same length.
	fixedUnits = map[string]time.Duration{"SECOND": time.Second, "MINUTE": time.Minute, "HOUR": time.Hour, "DAY": 24 * time.Hour}
)

// clockFunction returns the body of a function whose first argument is a Clock, or nil.
func (k *Kernel) clockFunction(name string, args []*Kernel) body {
	a := args[0]
	if unit, ok := strings.CutPrefix(strings.TrimSuffix(name, " from %s)"), "extract("); ok {
		name = strings.ToLower(unit)
	}
	if part := clockParts[name]; part != nil && k.Kind == Exact {
		return func() bool { k.Digits = int64(part(time.UnixMicro(a.Digits).UTC())); return a.inCalendar() }
	}
	if name == "date" || strings.EqualFold(name, "convert(%s, date)") {
		return func() bool { k.Digits = a.Digits - (a.Digits-firstClock)%day; return a.inCalendar() }
	}
	shift := shiftName.FindStringSubmatch(name)
	if shift == nil || fixedUnits[shift[2]] == 0 || !have(args, Clock, Exact) {
		return nil
	}
	unit, count := fixedUnits[shift[2]].Microseconds(), args[1]
	if shift[1] == "sub" {
		unit = -unit
	}
	return func() bool {
		amount, ok := multiply(count.Digits, unit)
		k.Digits = a.Digits + amount
		return ok && count.Scale == 0 && a.inCalendar() && k.inCalendar()
	}
}
