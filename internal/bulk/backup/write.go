package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/source"
)

const (
	dataFolder   = "data/"
	claimsFolder = "ids/"
)

// Token tells one backup's files from all others at its place.
type Token string

// NewToken returns one that no other backup has.
func NewToken() Token { return Token(strings.ToLower(rand.Text())) }

func (t Token) folder() string { return dataFolder + string(t) + "/" }

// Writer stores files of one backup. Each gets a name that was never used, so no attempt can harm another's. It serves one goroutine.
type Writer struct {
	place  source.Place
	token  Token
	frames frameWriter
	// manifests are those that ClaimID has seen.
	manifests []listed
	// files is how many checkShared last found in the backup's folder.
	files int
}

// NewWriter returns one that gathers each file in the spool.
func NewWriter(place source.Place, token Token, spool *source.Spool) *Writer {
	return &Writer{place: place, token: token, frames: frameWriter{spool: spool}}
}

func (w *Writer) newName(what string) string {
	const unique = 13 // characters, or 65 bits
	return w.token.folder() + what + "-" + string(NewToken()[:unique])
}

// writeFrames stores the frames that produce adds as a file, and reads that back.
func (w *Writer) writeFrames(ctx context.Context, what string, produce func() error) (File, error) {
	w.frames.reset() // an earlier call may have failed halfway
	if err := produce(); err != nil {
		return File{}, err
	}
	return w.putFrames(ctx, what)
}

func (w *Writer) putFrames(ctx context.Context, what string) (File, error) {
	file, err := w.frames.put(ctx, w.place, w.newName(what))
	if err != nil {
		return File{}, err
	}
	return file, file.Check(ctx, w.place)
}

func (w *Writer) writeRecord(ctx context.Context, what string, record any) (File, error) {
	return w.writeFrames(ctx, what, func() error {
		encoded, err := wire.Marshal(record)
		for frame := range slices.Chunk(encoded, 1<<20) {
			if err == nil {
				err = w.frames.add(frame)
			}
		}
		return err
	})
}

// WriteTable stores the record of a table whose parts have all been written.
func (w *Writer) WriteTable(ctx context.Context, t Table) (e Entry, err error) {
	slices.SortStableFunc(t.Parts, func(a, b Part) int { return a.Shard - b.Shard })
	if err := w.checkShared(ctx, t.Parts); err != nil {
		return e, err
	}
	e = t.Entry()
	e.Table, err = w.writeRecord(ctx, "table", t)
	return e, err
}

// checkShared fails if other nodes wrote their parts to folders of their own, which only have the same path.
func (w *Writer) checkShared(ctx context.Context, parts []Part) error {
	// The folder grows with each table, so it is listed only for one that has a good share of it.
	const namesForAnOpen = 16
	var names []string
	if len(parts) > w.files/namesForAnOpen {
		var err error
		if names, err = w.place.List(ctx, w.token.folder()); err != nil {
			return err
		}
		slices.Sort(names)
		w.files = len(names)
	}
	opens, ctx := goroutines.NewGroup(ctx)
	opens.SetLimit(readsAtOnce)
	for _, part := range parts {
		if _, listed := slices.BinarySearch(names, strings.TrimPrefix(part.File.Name, w.token.folder())); !listed {
			opens.Go(func() error { return w.checkVisible(ctx, part.File.Name) }) // a mount may list a folder from its cache
		}
	}
	return opens.Wait()
}

func (w *Writer) checkVisible(ctx context.Context, name string) error {
	file, _, err := w.place.Open(ctx, name)
	if fault.Is(err, fault.NotFound) {
		return fault.New(fault.BadInput, "%s was written, but another node does not find it: all nodes must share the folder", w.place.URL(name))
	} else if err != nil {
		return err
	}
	_ = file.Close() // nothing was read
	return nil
}

// Entry sums up the parts so far.
func (t Table) Entry() Entry {
	e := Entry{ID: t.Definition.ID, Files: int64(len(t.Parts))}
	e.Name.Database, e.Name.Table = t.Definition.Database, t.Definition.Name
	for _, part := range t.Parts {
		e.Rows, e.Bytes = e.Rows+int64(part.Rows.Count), e.Bytes+part.File.Size
	}
	return e
}

// Commit makes the backup exist, under the id that it has claimed. It is safe to repeat.
func (w *Writer) Commit(ctx context.Context, id uint64, c Contents) (m Manifest, err error) {
	m.Summary = Summary{Format: Format, ID: id, TakenAt: c.TakenAt.UTC().Truncate(time.Microsecond), Kind: Full, Scope: ScopeOf(c.Scope)}
	if c.Chain.Base != "" {
		m.Kind, m.Base = Incremental, c.Chain.Base
	}
	total := Total(c.Tables)
	m.Rows, m.Bytes = total.Rows, total.Bytes
	m.listed = w.token.manifest(id)
	if m.Contents, err = w.writeRecord(ctx, "contents", c); err == nil {
		m.Sum = m.sum()
		err = m.put(ctx, w.place)
	}
	if err != nil { // only the reply may be lost, or an earlier coordinator may have stored it
		var unread error
		if m, unread = m.listed.read(ctx, w.place); unread != nil {
			return m, err
		}
	}
	if m.Base == "" {
		return m, nil
	}
	return m, w.confirmBase(ctx, m)
}

// manifest names one. The token keeps two apart even on a store that let both claim one id.
func (t Token) manifest(id uint64) listed { return listed{fmt.Sprintf(manifestForm, id, t), id, t} }

func (m Manifest) put(ctx context.Context, place source.Place) error { return m.putIn(ctx, place, "") }

func (m Manifest) putIn(ctx context.Context, place source.Place, folder string) error {
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return place.Put(ctx, folder+m.listed.base(), source.Content(text))
}

// confirmBase takes a new manifest back if its base has been dropped. Drop does the same in the other order, so of
// the two at least one sees what the other has done.
func (w *Writer) confirmBase(ctx context.Context, m Manifest) error {
	names, err := listManifests(ctx, w.place)
	if base, wasListed := withToken(w.manifests, m.Base); err != nil && wasListed {
		if _, unread := base.read(ctx, w.place); unread == nil {
			return nil
		}
	}
	if _, found := withToken(names, m.Base); found || err != nil {
		return err
	}
	if err := w.place.Remove(ctx, m.listed.name); err != nil {
		return err
	}
	return ErrBaseDropped
}

// ErrBaseDropped fails the Commit of a backup that could never be restored.
var ErrBaseDropped error = fault.New(fault.Conflict, "the backup that this one follows was dropped meanwhile: run BACKUP again")

// ClaimID returns the id under which the backup exists already, or else claims one above all that have been taken.
func (w *Writer) ClaimID(ctx context.Context) (uint64, error) {
	manifests, err := listManifests(ctx, w.place)
	if err != nil {
		return 0, err
	}
	w.manifests = manifests
	var id uint64
	for _, m := range manifests {
		if m.token == w.token {
			return m.id, nil
		}
		id = m.id
	}
	if err := w.place.Put(ctx, w.token.openMark(), source.Content([]byte(w.token))); err != nil {
		return 0, err
	}
	for {
		id++
		name := claimsFolder + strconv.FormatUint(id, 10)
		if err := w.place.Create(ctx, name, []byte(w.token)); err != nil {
			return 0, err
		}
		owner, err := readSmall(ctx, w.place, name)
		anothers := fault.Is(err, fault.NotFound) || errors.Is(err, source.ErrChanged) // it is being written just now
		if Token(owner) == w.token || err != nil && !anothers {
			return id, err
		}
		// Claims outlive their backups, so thousands more may be taken.
		claims, err := w.place.List(ctx, claimsFolder)
		if err != nil {
			return 0, err
		}
		for _, claim := range claims {
			if taken, err := strconv.ParseUint(claim, 10, 59); err == nil { // a manifest's name has room for 18 digits
				id = max(id, taken)
			}
		}
	}
}
