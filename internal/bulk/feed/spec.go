package feed

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/export"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/data/schema"
)

// Spec is a CREATE CHANGEFEED statement.
type Spec struct {
	// URL is the folder's, and ends in a slash. Folder spells it in the one way that messages do.
	URL, Folder string
	Files       export.Spec
	Every       time.Duration

	InitialScan, IgnoreDeletes, IgnoreMigrations bool
}

// ParseSpec reads the folder's URL, and what follows WITH.
func ParseSpec(url string, options map[string]string) (spec Spec, err error) {
	const usualSeconds, mostSeconds = 5, 7 * 24 * 60 * 60
	spec = Spec{URL: strings.TrimRight(url, "/") + "/", Every: usualSeconds * time.Second, InitialScan: true}
	switches := map[string]*bool{"initial_scan": &spec.InitialScan, "ignore_deletes": &spec.IgnoreDeletes, "ignore_migrations": &spec.IgnoreMigrations}
	ofFiles := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(options)) {
		switch value := options[name]; {
		case name == "format" || name == "compression":
			ofFiles[name] = value
		case name == "every_seconds":
			seconds, err := strconv.Atoi(value)
			if spec.Every = time.Duration(seconds) * time.Second; err != nil || seconds < 1 || seconds > mostSeconds {
				return spec, fault.New(fault.BadInput, "option every_seconds must be a whole number from 1 to %d, not %q", mostSeconds, value)
			}
		case switches[name] != nil:
			if *switches[name], err = format.ParseSwitch(value); err != nil {
				return spec, fault.New(fault.BadInput, "the option %s is true or false, not %q", name, value)
			}
		default:
			return spec, fault.New(fault.BadInput, "CREATE CHANGEFEED has no option %s: it takes format, compression, "+
				"every_seconds, initial_scan, ignore_deletes, ignore_migrations and profile", name)
		}
	}
	if spec.Files, err = export.ParseOptions(ofFiles); err != nil {
		return spec, err
	}
	spec.Files.Token = rand.Uint32()
	return spec, source.CheckPlace(url)
}

func stepFolder(step uint64) string { return fmt.Sprintf("%010d/", step) }

func (s Spec) stepURL(step uint64) string { return s.URL + stepFolder(step) }

// checkTable refuses one that no feed can follow.
func checkTable(t *schema.Table) error {
	if _, hidden := t.RowIDColumn(); hidden {
		return fault.New(fault.BadInput, "a changefeed needs a primary key, and table %s has none", order.NameOf(t))
	} else if _, found := t.Column(export.OpColumn); found {
		return fault.New(fault.BadInput, "table %s has a column %s, which a changefeed needs for itself", order.NameOf(t), export.OpColumn)
	}
	return nil
}

// Prepare checks a new feed, completes its spec, and returns what the write that creates it must also do.
func (s *Service) Prepare(ctx context.Context, name order.Name, spec *Spec) (begin func(*kv.Tx, tasks.Task) error, _ error) {
	place, err := s.Sources.Under(spec.Files.Profile).Place(spec.URL)
	if err != nil {
		return nil, err
	}
	spec.Folder = strings.TrimRight(place.URL(""), "/") + "/"
	_, view, err := s.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	seen, err := view.Find(name)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(checkTable(seen), view.Losses.Check(seen)); err != nil {
		return nil, err
	}
	if err := takeFolder(ctx, place, *spec); err != nil {
		return nil, err
	}
	moment, err := s.Catalog.Present(ctx)
	if err != nil {
		return nil, err
	}
	settled, err := s.Catalog.SettledAt(ctx, seen.ID, moment.At)
	return func(tx *kv.Tx, task tasks.Task) error {
		table, err := tables.Named(tx, name)
		if err != nil {
			return err
		} else if table.ID != seen.ID { // no rewrite would have extended its pin
			return fault.New(fault.Conflict, "table %s has been replaced meanwhile: try again", name)
		} else if err := cmp.Or(checkTable(table), checkUnshared(tx, task, *spec)); err != nil {
			return err
		}
		first := progress{Last: position{Table: table.ID, At: moment.At, Settled: settled, Time: moment.Time}, Whole: spec.InitialScan}
		return first.put(tx, task)
	}, err
}

// checkUnshared refuses the folder of another feed, which may be empty still.
func checkUnshared(tx *kv.Tx, task tasks.Task, spec Spec) error {
	for _, other := range tasks.List(tx) {
		if other.Kind != tasks.Changefeed || other.Dropped || other.ID == task.ID {
			continue
		}
		var theirs Spec
		if err := wire.UnmarshalStrict(other.Spec, &theirs); err != nil {
			return err
		}
		overlaps := strings.HasPrefix(spec.Folder, theirs.Folder) || strings.HasPrefix(theirs.Folder, spec.Folder)
		if overlaps && spec.Files.Profile == theirs.Files.Profile {
			return fault.New(fault.BadInput, "a changefeed needs an empty folder of its own, but another one writes to %s, or above or below it", spec.Folder)
		}
	}
	return nil
}
