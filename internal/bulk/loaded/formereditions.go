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

// prefixesOf yields those of some URLs. An old job may have named a local file from any folder above it.
func prefixesOf(urls ...string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, url := range urls {
			for more := true; more; {
				for end := range len(url) + 1 {
					if !yield(url[:end]) {
						return
					}
				}
				name, isLocal := strings.CutPrefix(url, fileScheme)
				_, name, more = strings.Cut(name, "/")
				url, more = fileScheme+name, more && isLocal
			}
		}
	}
}

const fileScheme = "file://"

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
		if name, isLocal := strings.CutPrefix(url, fileScheme); isLocal { // as a listing spells it
			url = fileScheme + path.Clean(name)
		}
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
		// A key notices only the rows that still have it.
		if file.Name != (Digest{}) && (j.doubtsName(&load.Files[i]) || j.KeysNotice && !j.ReusesNames && !file.Reused && !j.ResolvesDuplicates) {
			named = append(named, namedFile{file.URL, load.Holding.Origins})
		}
	}
	return named
}

// doubtChanged is for those of them that no digest has shown to be loaded.
func (j *judge) doubtChanged(ctx context.Context, files []namedFile) error {
	files = slices.DeleteFunc(files, func(f namedFile) bool { return j.known[f.url] })
	if len(files) > 0 && j.KeysNotice {
		if moved, err := j.oldRowsHaveMoved(ctx); !moved || err != nil {
			return err
		}
	}
	// An old job with the statement's own URLs has read the same feed, even if those name only its manifests.
	patterns := strings.Split(j.Job.Source, ", ")
	places := map[string]int{}
	var prefixes []string
	for i, file := range files {
		urls := []string{file.url}
		if i == 0 {
			urls = append(urls, patterns...)
		}
		for prefix := range prefixesOf(urls...) {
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
	marksUnder := func(urls ...string) (found []mark) {
		for prefix := range prefixesOf(urls...) {
			found = append(found, marks[places[prefix]]...)
		}
		return found
	}
	ofFeed := marksUnder(patterns...)
	for _, file := range files {
		what := file.url
		if j.from != "" {
			what = "a file of " + j.from
		}
		for _, m := range append(marksUnder(file.url), ofFeed...) {
			if isOfOldRows(m) && !m.Holding.Undone && (!j.KeysNotice || m.Holding.Reading == 0) {
				j.doubtRows(Holding{Origins: file.origins}, m.Holding, Doubt{Cause: formerName, What: what, Job: m.Holding.Since.Job})
			}
		}
	}
	return nil
}

// oldRowsHaveMoved reports whether an earlier release has noted that some got other keys: see Converter.Finish.
func (j *judge) oldRowsHaveMoved(ctx context.Context) (bool, error) {
	if j.Into.MayGenerateKey() {
		return false, nil
	}
	marks, err := j.lookUp(ctx, 1, func(int) []Digest { return []Digest{byTable(j.Into)} })
	return slices.ContainsFunc(marks[0], func(m mark) bool { return m.Holding.Reading != ownKeys }), err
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
	w := writer{Ledger: l}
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
