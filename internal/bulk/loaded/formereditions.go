package loaded

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/lineup"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// No record from before 0.8 shows that a file is another edition of a loaded one, or even what the loaded one was named.
// So skip_loaded gives today's marks to each old file that it finds unchanged. Until it has met them all, a file is in doubt
// if an old job's pattern may have matched its name.

// byFormerPrefix stands for the old files whose URLs begin with some text.
func byFormerPrefix(prefix string) Digest { return namelessDigest("former prefix "+prefix, 0) }

// byRenewal says that the file which an old digest names has got today's marks.
func byRenewal(former Digest) Digest { return namelessDigest("renewed "+string(former[:]), 0) }

func prefixesOf(url string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for end := 0; end <= len(url) && yield(url[:end]); end++ {
		}
	}
}

// eachPrefixOf makes marks of the patterns by which some jobs have read files.
func (f formerLedger) eachPrefixOf(ctx context.Context, readers []formerMark, take func([]byte, []formerMark) error) error {
	// A restore's loaders may be another cluster's.
	loaderOf := func(m formerMark) uint64 {
		if m.loader != 0 && !m.folded && f.records[m.job].From == 0 {
			return 0
		}
		return cmp.Or(m.loader, m.job)
	}
	var ids []uint64
	for _, m := range readers {
		ids = append(ids, loaderOf(m))
	}
	jobs, err := f.catalog.JobsAt(ctx, f.tx.Snapshot(f.table).At, slices.Compact(slices.Sorted(slices.Values(ids))))
	if err != nil {
		return err
	}
	for _, m := range readers {
		for _, prefix := range prefixesReadBy(jobs[loaderOf(m)]) {
			digest := byFormerPrefix(prefix)
			if err := take(digest[:], []formerMark{m}); err != nil {
				return err
			}
		}
	}
	return nil
}

// prefixesReadBy has the empty one for a job that has left the history, or that may have read a manifest.
func prefixesReadBy(job fence.Job) (prefixes []string) {
	urls := strings.Split(job.Source, ", ")
	for _, url := range urls {
		wildcard := strings.IndexAny(url, "*?")
		switch {
		case !strings.Contains(url, "://"):
			return []string{""}
		case wildcard >= 0:
			prefixes = append(prefixes, url[:wildcard])
		case mayBeManifest(url) || job.Progress.Files+job.Progress.SkippedFiles > int64(len(urls)) && !strings.ContainsAny(job.Source, "*?"):
			return []string{""}
		default:
			prefixes = append(prefixes, format.WithoutCompression(url))
		}
	}
	return prefixes
}

// mayBeManifest goes by the name, since a job's options go when it ends.
func mayBeManifest(url string) bool {
	isData := format.Dialect{}.KindOf(source.Object{URL: url}) != "" && !slices.Contains([]string{".json", ".txt"}, path.Ext(url))
	return !isData && !strings.HasPrefix(url, source.LocalScheme)
}

// namedFile is one that may be an edition of an old file.
type namedFile struct {
	url     string
	origins schema.OriginRange
}

func (j *judge) appendNamed(named []namedFile, load Load) []namedFile {
	if !j.State.Former || j.undone != 0 || load.Holding.Origins.First.IsOld() || load.Holding.HeirOf != 0 {
		return named
	}
	for i, file := range load.Files {
		if file.Name != (Digest{}) && j.doubtsName(&load.Files[i]) {
			named = append(named, namedFile{file.URL, load.Holding.Origins})
		}
	}
	return named
}

// doubtChanged is for those of them that no digest has shown to be loaded.
func (j *judge) doubtChanged(ctx context.Context, files []namedFile) error {
	files = slices.DeleteFunc(files, func(f namedFile) bool { return j.known[f.url] })
	places := map[string]int{}
	var prefixes []string
	for _, file := range files {
		for prefix := range prefixesOf(file.url) {
			if _, found := places[prefix]; !found {
				places[prefix], prefixes = len(prefixes), append(prefixes, prefix)
			}
		}
	}
	marks, err := j.lookUp(ctx, len(prefixes), func(i int) []Digest { return []Digest{byFormerPrefix(prefixes[i])} })
	if err != nil || !slices.ContainsFunc(marks, func(some []mark) bool { return len(some) > 0 }) {
		return err
	}
	if renewed, err := j.hasRenewedAll(ctx); renewed || err != nil {
		return err
	}
	for _, file := range files {
		for prefix := range prefixesOf(file.url) {
			for _, m := range marks[places[prefix]] {
				if isOfOldRows(m) && !m.Holding.Undone {
					j.doubtRows(Holding{Origins: file.origins}, m.Holding, Doubt{Cause: formerName, What: file.url, Job: m.Holding.Since.Job})
				}
			}
		}
	}
	return nil
}

// hasRenewedAll reports whether every old file that gave the table rows has today's marks.
func (l Ledger) hasRenewedAll(ctx context.Context) (bool, error) {
	var renewals []Digest
	err := l.view(ctx, func(r *reader) error {
		renewals = nil
		err := r.eachLoad(ctx, 1, func(load Load) error {
			if !load.Holding.Origins.Last.IsOld() {
				return io.EOF
			}
			for _, file := range load.Files {
				if d := file.identity(); load.Former && !load.Holding.Undone && namesAFile(d) {
					renewals = append(renewals, byRenewal(d))
				}
			}
			return nil
		})
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	if err != nil {
		return false, err
	}
	marks, err := l.lookUp(ctx, len(renewals), func(i int) []Digest { return renewals[i : i+1] })
	return !slices.ContainsFunc(marks, func(some []mark) bool { return len(some) == 0 }), err
}

// doubtFormerRepeats is for the undo of a removal that an earlier release made. A later job of that release may have stored
// the removed rows again under other keys, and they would have the same origin.
func (j *judge) doubtFormerRepeats(ctx context.Context, removal mvcc.Timestamp, returning schema.OriginSet) error {
	return j.view(ctx, func(r *reader) error {
		old := r.table.OldOrigin()
		if old == 0 || !returning.Has(old) {
			return nil
		}
		f, err := j.readFormer(ctx, r)
		if err == nil {
			err = r.readState(ctx)
		}
		if err == nil {
			err = r.readJobs(ctx, slices.Collect(maps.Keys(f.records)))
		}
		if err != nil {
			return err
		}
		for job, record := range f.records {
			held, counts := r.resolve(stamp{Job: job}, Holding{Origins: schema.OriginRange{First: old, Last: old}})
			if record.Version <= removal || record.NoRows || !counts || held.Undone {
				continue
			}
			_, repeated, err := r.tx.Get(ctx, r.jobKey(kindFormerRepeat, job))
			if err != nil {
				return err
			}
			stayed := notedAllMoves(r.table) && record.Version >= f.strayedUntil
			if stayed && record.Keys != nil {
				held.Lo, held.Hi = string(record.Keys.Lo), string(record.Keys.Hi)
			}
			if !stayed || repeated || record.ChangedKeys || r.table.MayGenerateKey() {
				j.doubtRows(Holding{Origins: held.Origins}, held, Doubt{Cause: loadedBefore, Job: job})
			}
		}
		return nil
	})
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
		if len(standing(named[i])) > 0 {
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
			file := read.file()
			for _, former := range state.byName(read.Object, "") {
				file.Aliases = append(file.Aliases, byRenewal(former))
			}
			for _, m := range standing(marks[i]) {
				if err := add(m.By, Load{Holding: m.Holding, Files: []File{file}}); err != nil {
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
