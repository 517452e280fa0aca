package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

const manifestForm = "backup-%06d-%s.json"

// readsAtOnce hides a store's latency for small files.
const readsAtOnce = 32

var manifestName = regexp.MustCompile(`^backup-(\d{1,18})-([a-z2-7]+)\.json$`)

// listed is what a manifest's name says.
type listed struct {
	name  string
	id    uint64
	token Token
}

func (l listed) base() string { return path.Base(l.name) }

// listManifests is in the order of their ids.
func listManifests(ctx context.Context, place source.Place) ([]listed, error) {
	return listManifestsIn(ctx, place, "")
}

func listManifestsIn(ctx context.Context, place source.Place, folder string) (manifests []listed, _ error) {
	names, err := place.List(ctx, folder)
	for _, name := range names {
		if match := manifestName.FindStringSubmatch(name); match != nil {
			id, _ := strconv.ParseUint(match[1], 10, 64) // 18 digits fit
			manifests = append(manifests, listed{folder + name, id, Token(match[2])})
		}
	}
	slices.SortFunc(manifests, func(a, b listed) int { return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.name, b.name)) })
	return manifests, err
}

// readSmall opens a file again that was removed or replaced once it was open, so that one which has gone is fault.NotFound.
func readSmall(ctx context.Context, place source.Place, name string) ([]byte, error) {
	text, err := readSmallOnce(ctx, place, name)
	if errors.Is(err, source.ErrChanged) {
		return readSmallOnce(ctx, place, name)
	}
	return text, err
}

func readSmallOnce(ctx context.Context, place source.Place, name string) ([]byte, error) {
	file, _, err := place.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return io.ReadAll(io.LimitReader(file, 64<<10))
}

func (l listed) read(ctx context.Context, place source.Place) (m Manifest, _ error) {
	text, err := readSmall(ctx, place, l.name)
	if err != nil {
		return m, err
	}
	switch err := json.Unmarshal(text, &m); {
	case m.Format > Format:
		return m, fault.New(fault.Unsupported, "%s has backup format %d, and this release reads up to %d", place.URL(l.name), m.Format, Format)
	case err != nil || m.ID != l.id || m.Sum != m.sum():
		return m, damaged(place, l.name, "has changed")
	}
	m.listed = l
	return m, nil
}

func (l listed) contents(ctx context.Context, place source.Place) (Contents, error) {
	m, err := l.read(ctx, place)
	if err != nil {
		return Contents{}, err
	}
	return readRecord[Contents](ctx, place, m.Contents)
}

// readIfWhole gives the zero Manifest for one that is damaged, or has just been dropped.
func (l listed) readIfWhole(ctx context.Context, place source.Place) (Manifest, error) {
	m, err := l.read(ctx, place)
	if errors.Is(err, errDamaged) || fault.Is(err, fault.NotFound) {
		return Manifest{}, nil
	}
	return m, err
}

func readManifests(
	ctx context.Context, place source.Place, names []listed, read func(listed, context.Context, source.Place) (Manifest, error),
) ([]Manifest, error) {
	manifests := make([]Manifest, len(names))
	reads, ctx := goroutines.NewGroup(ctx)
	reads.SetLimit(readsAtOnce)
	for i, name := range names {
		reads.Go(func() (err error) {
			manifests[i], err = read(name, ctx, place)
			return err
		})
	}
	err := reads.Wait()
	// Ids are given at the end, so two backups that ran at once may have them in the other order.
	slices.SortStableFunc(manifests, func(a, b Manifest) int { return a.TakenAt.Compare(b.TakenAt) })
	return manifests, err
}

// List returns the backups at a place, oldest first. If one goes meanwhile it lists them again, rather than leave that out:
// a new one may have followed it first, and a drop must see one of the two.
func List(ctx context.Context, place source.Place) ([]Manifest, error) {
	var known, missed sync.Map
	for {
		names, err := listManifests(ctx, place)
		if err != nil {
			return nil, err
		}
		manifests, err := readManifests(ctx, place, names, func(l listed, ctx context.Context, place source.Place) (Manifest, error) {
			if m, found := known.Load(l); found {
				return m.(Manifest), nil
			}
			m, err := l.read(ctx, place)
			if err == nil {
				known.Store(l, m)
			} else if fault.Is(err, fault.NotFound) {
				if _, again := missed.Swap(l, true); !again {
					return m, errGone
				}
			}
			return m, err
		})
		if !errors.Is(err, errGone) {
			return manifests, err
		}
	}
}

var errGone = errors.New("a manifest has gone since it was listed")

// Find returns the backup with an id, or for 0 the latest. Damage to another's manifest does no harm.
func Find(ctx context.Context, place source.Place, id uint64, wanted order.Name) (Manifest, error) {
	names, err := listManifests(ctx, place)
	switch {
	case err != nil:
		return Manifest{}, err
	case len(names) == 0:
		return Manifest{}, fault.New(fault.BadInput, "there is no backup in %s", place.URL(""))
	case id != 0:
		return withID(ctx, place, names, id, wanted)
	}
	last, err := withID(ctx, place, names, names[len(names)-1].id, wanted)
	if err != nil {
		return Manifest{}, err
	}
	return latestSnapshot(ctx, place, names, last, wanted)
}

// withID takes, of several with the id, the latest that holds what is wanted.
func withID(ctx context.Context, place source.Place, names []listed, id uint64, wanted order.Name) (Manifest, error) {
	found, err := readManifests(ctx, place, slices.DeleteFunc(slices.Clone(names), func(l listed) bool { return l.id != id }), listed.read)
	if err != nil {
		return Manifest{}, err
	} else if len(found) == 0 {
		return Manifest{}, fault.New(fault.BadInput, "there is no backup %d in %s: see SHOW BACKUPS", id, place.URL(""))
	}
	for _, m := range slices.Backward(found[1:]) {
		if _, err := m.Select(ctx, place, wanted, wanted); !errors.Is(err, errNotHeld) {
			return m, err
		}
	}
	return found[0], nil
}

// latestSnapshot returns the backup that ended last, unless one that holds what is wanted had overtaken it. That must be
// later by its time and by its snapshot, since nodes' clocks differ, and two clusters' snapshots have no order.
func latestSnapshot(ctx context.Context, place source.Place, names []listed, last Manifest, wanted order.Name) (Manifest, error) {
	all, err := readManifests(ctx, place, names, listed.readIfWhole)
	if err != nil {
		return last, err
	}
	best, err := readRecord[Contents](ctx, place, last.Contents)
	if err != nil {
		return last, err
	}
	for _, m := range all {
		if !m.TakenAt.After(last.TakenAt) {
			continue
		}
		contents, err := m.Select(ctx, place, wanted, wanted)
		if err != nil && !errors.Is(err, errNotHeld) {
			return m, err
		} else if err == nil && contents.Snapshot >= best.Snapshot {
			last, best = m, contents
		}
	}
	return last, nil
}

func readRecord[T any](ctx context.Context, place source.Place, file File) (record T, _ error) {
	var encoded []byte
	err := file.Read(ctx, place, func(frame []byte) error {
		encoded = append(encoded, frame...)
		return nil
	})
	if err == nil && wire.Unmarshal(encoded, &record) != nil {
		err = damaged(place, file.Name, "cannot be decoded")
	}
	return record, err
}

var errNotHeld = errors.New("does not hold")

// Select returns what the backup holds of a table, a database or the cluster, under the names that those are to get.
func (m Manifest) Select(ctx context.Context, place source.Place, from, to order.Name) (Contents, error) {
	c, err := readRecord[Contents](ctx, place, m.Contents)
	if err != nil {
		return c, err
	}
	lacks := fault.New(fault.BadInput, "backup %d in %s is of %s, and %w %s: see SHOW BACKUPS", m.ID, place.URL(""), m.Scope, errNotHeld, ScopeOf(from))
	if from.Database == "" && c.Scope.Database != "" || from.Table == "" && c.Scope.Table != "" {
		return c, lacks
	} else if from.Database == "" {
		return c, nil
	}
	c.Accounts, c.Settings, c.Tasks, c.Replicas, c.Shards = nil, nil, nil, 0, 0
	c.Databases = slices.DeleteFunc(c.Databases, func(d tables.Database) bool { return !sameName(d.Name, from.Database) })
	c.Tables = slices.DeleteFunc(c.Tables, func(e Entry) bool {
		return schema.IsInternal(e.Name.Table) || !sameName(e.Name.Database, from.Database) || from.Table != "" && !sameName(e.Name.Table, from.Table)
	})
	c.Views = slices.DeleteFunc(c.Views, func(v schema.View) bool { return from.Table != "" || !sameName(v.Database, from.Database) })
	if len(c.Databases) == 0 || from.Table != "" && len(c.Tables) == 0 {
		return c, lacks
	}
	c.Databases[0].Name = to.Database
	for i := range c.Views {
		c.Views[i].Database = to.Database
	}
	for i, e := range c.Tables {
		c.Tables[i].Name = order.Name{Database: to.Database, Table: cmp.Or(to.Table, e.Name.Table)}
	}
	return c, nil
}

// sameName compares as the catalog does.
func sameName(a, b string) bool { return strings.ToLower(a) == strings.ToLower(b) } //nolint:staticcheck // EqualFold would join more

// Read returns the table's record, under the entry's name.
func (e Entry) Read(ctx context.Context, place source.Place) (Table, error) {
	t, err := readRecord[Table](ctx, place, e.Table)
	if err != nil {
		return t, err
	} else if t.Definition == nil {
		return t, damaged(place, e.Table.Name, "is no table's record")
	}
	t.Definition.Lineage = t.Definition.Lineage.Moving(t.Definition.Database, e.Name.Database)
	if name := schema.FullName(t.Definition.Database, t.Definition.Name); name != schema.FullName(e.Name.Database, e.Name.Table) {
		t.Definition.Lineage.BackedUpAs = name
	}
	t.Definition.Database, t.Definition.Name = e.Name.Database, e.Name.Table
	return t, nil
}

// RefuseAfterLoss fails if one of the tables had lost rows, and the place still has a backup of it from before that.
// Only the operator knows which is wanted then: the earlier one lacks all that was written since.
func RefuseAfterLoss(ctx context.Context, place source.Place, m Manifest, wanted order.Name) error {
	chosen, err := m.Select(ctx, place, wanted, wanted)
	lossy := slices.DeleteFunc(chosen.Tables, func(e Entry) bool { return e.LostAt.IsZero() })
	if err != nil || len(lossy) == 0 {
		return err
	}
	all, err := List(ctx, place)
	if err != nil {
		return err
	}
	for _, earlier := range slices.Backward(all) {
		for _, e := range lossy {
			scopes := []string{m.Scope, ScopeOf(e.Name), ScopeOf(order.Name{Database: e.Name.Database}), ScopeOf(order.Name{})}
			if earlier.ID != m.ID && earlier.TakenAt.Before(e.LostAt) && slices.Contains(scopes, earlier.Scope) {
				return fault.New(fault.BadInput, "backup %d was taken after table %s had lost rows, and backup %d before that: "+
					"choose one, as in WITH backup = %[3]d", m.ID, e.Name, earlier.ID)
			}
		}
	}
	return nil
}
