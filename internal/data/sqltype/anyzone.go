package sqltype

import (
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlvalue"
	"bulkhead/internal/data/timezone"
)

// A CHECK is judged in its writer's time zone, which neither a row nor a dump has. So a stored row breaks it only if it does in every zone.

// Reading is a CHECK as some release has understood it, with the session in which to evaluate it.
type Reading struct {
	Session   *sql.Context
	Condition sql.Expression
}

// ZoneSearch looks for a zone in which a row meets a CHECK. It belongs to one goroutine.
type ZoneSearch struct {
	table *schema.Table
	ctx   *sql.Context
	read  func(*sql.Context) ([]Reading, error)
	// zones has first the one that last served, since most rows have one writer.
	zones []*searchedZone
	row   sql.Row
}

type searchedZone struct {
	name     string
	readings []Reading
}

// NewZoneSearch takes a function that binds the CHECK in a session.
func NewZoneSearch(t *schema.Table, now time.Time, c *schema.Connection, read func(*sql.Context) ([]Reading, error)) (*ZoneSearch, error) {
	ctx, err := NewSession("", now, c)
	s := &ZoneSearch{table: t, ctx: ctx, read: read, row: make(sql.Row, len(t.Columns))}
	for _, name := range timezone.All() {
		s.zones = append(s.zones, &searchedZone{name: name})
	}
	return s, err
}

// Passes takes a row that is indexed like the table's Columns, and the positions that the CHECK reads. A no takes some milliseconds.
func (s *ZoneSearch) Passes(stored []codec.Value, positions []int) (bool, error) {
	for i, zone := range s.zones {
		if passes, err := s.passesIn(zone, stored, positions); err != nil {
			return false, err
		} else if passes {
			copy(s.zones[1:], s.zones[:i])
			s.zones[0] = zone
			return true, nil
		}
	}
	return false, nil
}

func (s *ZoneSearch) passesIn(zone *searchedZone, stored []codec.Value, positions []int) (bool, error) {
	defer s.ctx.ClearWarnings()
	location, err := Zone(zone.name)
	if err == nil {
		err = s.ctx.SetSessionVariable(s.ctx, "time_zone", zone.name)
	}
	if err == nil && zone.readings == nil {
		zone.readings, err = s.read(s.ctx)
	}
	for i := 0; i < len(positions) && err == nil; i++ {
		s.row[positions[i]], err = Load(s.table.Columns[positions[i]].Type, stored[positions[i]], location)
	}
	return err == nil && AnyPasses(zone.readings, s.row), err
}

// AnyPasses reports whether a row meets a CHECK under one of its readings.
func AnyPasses(readings []Reading, row sql.Row) bool {
	return slices.ContainsFunc(readings, func(r Reading) bool {
		violated, err := Violates(r.Session, r.Condition, row)
		return err == nil && !violated
	})
}

// ExcuseOtherZones is for the matcher of the rows that break a CHECK. It then leaves out those that meet it in some zone.
func (m *Matcher) ExcuseOtherZones(c schema.Constraint) (err error) {
	m.isBox = false
	m.otherZones, err = NewZoneSearch(m.table, m.ctx.QueryTime(), ConnectionOf(m.ctx), func(ctx *sql.Context) ([]Reading, error) {
		condition, err := BindCheck(sqlvalue.InDefinition(ctx), m.table, c.Check, c.Revised)
		return []Reading{{ctx, condition}}, err
	})
	return err
}
