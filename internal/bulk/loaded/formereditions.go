package loaded

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/lineup"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/schema"
)

// No record from before 0.8 shows that a file is another edition of a loaded one. So skip_loaded gives today's marks to
// each old file that it finds unchanged. Until then a file is in doubt if an old job has named it.

func byFormerName(url string) Digest {
	return namelessDigest("former name "+format.WithoutCompression(url), 0)
}

// eachNameOf makes a mark of each URL that the history still has of the table's jobs. A client's file has no lasting name.
func (f formerLedger) eachNameOf(ctx context.Context, take func([]byte, []formerMark) error) error {
	jobs, err := f.catalog.JobsAt(ctx, f.tx.Snapshot(f.table).At, slices.Collect(maps.Keys(f.records)))
	if err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(jobs)) {
		for url := range strings.SplitSeq(jobs[id].Source, ", ") {
			if !strings.Contains(url, "://") || strings.HasPrefix(url, source.LocalScheme) || strings.Contains(url, "*") {
				continue
			}
			digest := byFormerName(url)
			if err := take(digest[:], []formerMark{{job: id}}); err != nil {
				return err
			}
		}
	}
	return nil
}

// doubtChanged is for files that no digest has shown to be loaded, and whose names only an old job has had.
func (j *judge) doubtChanged(ctx context.Context, in Files) error {
	if !j.State.Former || j.KeysNotice || in.LakeFolder != "" {
		return nil
	}
	var urls []string
	for read := range in.Reads {
		if read.Rows > 0 && !j.known[read.Object.URL] {
			urls = append(urls, read.Object.URL)
		}
	}
	named, err := j.lookUp(ctx, len(urls), func(i int) []Digest { return []Digest{byFormerName(urls[i])} })
	if err != nil {
		return err
	}
	since, err := j.lookUp(ctx, len(urls), func(i int) []Digest {
		if len(named[i]) == 0 {
			return nil
		}
		return []Digest{byName(source.Object{URL: urls[i]})}
	})
	if err != nil {
		return err
	}
	own := Holding{Origins: in.Origin.WithFiles()}
	for i, url := range urls {
		if len(standing(since[i])) > 0 {
			continue
		}
		for _, m := range standing(named[i]) {
			if held := m.Holding; isOfOldRows(m) {
				j.doubtRows(own, held, Doubt{Cause: formerName, What: url, Job: held.Since.Job})
			}
		}
	}
	return nil
}

func (j *judge) doubtRows(own, held Holding, d Doubt) {
	if j.SkipsLoaded && !j.ResolvesDuplicates { // deleted rows must not come back either
		j.skipRefusal = cmp.Or(j.skipRefusal, &d)
		return
	}
	d.Relation = lineup.Relation{Added: own.rows(), Stored: held.rows(), Keys: schema.KeySpan{Lo: []byte(held.Lo), Hi: []byte(held.Hi)}}
	j.add(own, Holding{Lo: held.Lo, Hi: held.Hi}, d)
}

func isOfOldRows(m mark) bool { return m.Holding.Origins.First != 0 && m.Holding.Origins.First.IsOld() }

// KnownOnlyFormerly returns those of some loaded files that have no mark of today's.
func (l Ledger) KnownOnlyFormerly(ctx context.Context, state State, files []source.Object) (old []source.Object, _ error) {
	named, err := l.lookUp(ctx, len(files), func(i int) []Digest { return []Digest{byName(files[i])} })
	if err != nil {
		return nil, unlessGone(err)
	}
	marks, err := l.lookUp(ctx, len(files), func(i int) []Digest {
		if len(standing(named[i])) > 0 || files[i].Size == 0 {
			return nil
		}
		return state.byName(files[i], "")
	})
	for i, file := range files {
		if slices.ContainsFunc(standing(marks[i]), isOfOldRows) {
			old = append(old, file)
		}
	}
	return old, unlessGone(err)
}

// Renew gives such files today's marks, which say of their rows what the old ones do.
func (l Ledger) Renew(ctx context.Context, state State, reads []Read) error {
	marks, err := l.lookUp(ctx, len(reads), func(i int) []Digest { return state.byName(reads[i].Object, "") })
	if err != nil {
		return unlessGone(err)
	}
	w := writer{Ledger: l, onlyMarks: true}
	return unlessGone(w.write(ctx, func(add func(stamp, Load) error) error {
		for i, read := range reads {
			for _, m := range standing(marks[i]) {
				if err := add(m.By, Load{Holding: m.Holding, Files: []File{read.file()}}); err != nil {
					return err
				}
			}
		}
		return nil
	}))
}

// unlessGone is for work during a listing, which a TRUNCATE makes needless.
func unlessGone(err error) error {
	if errors.Is(err, ErrTableIsGone) {
		return nil
	}
	return err
}
