package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/bulk/source"
)

// checkChain fails unless a backup and those of its chain have all of their files, each with its size. It lists each
// one's folder, and reads its records only if that listing is not the one that was checked before.
func checkChain(ctx context.Context, place source.Place, names []listed, last Token, chain Chain, moved func()) ([]Checked, error) {
	byToken := make(map[Token]listed, len(names))
	for _, name := range slices.Backward(names) {
		byToken[name.token] = name
	}
	manifestOf := func(token Token) (listed, error) {
		name, found := byToken[token]
		if !found {
			return name, damaged(place, token.folder(), "has no manifest")
		}
		return name, nil
	}
	members := append(slices.Clone(chain.Checked), Checked{Token: last})
	for token := chain.Base; len(chain.Checked) == 0 && len(members) <= chain.Length; moved() {
		name, err := manifestOf(token)
		if err != nil {
			return nil, err
		}
		m, err := name.read(ctx, place)
		if err != nil {
			return nil, err
		}
		members, token = slices.Insert(members, 0, Checked{Token: token}), m.Base
	}
	checks, ctx := goroutines.NewGroup(ctx)
	checks.SetLimit(readsAtOnce)
	for i := range members {
		checks.Go(func() error {
			name, err := manifestOf(members[i].Token)
			if err != nil {
				return err
			}
			return members[i].refresh(ctx, place, name, moved)
		})
	}
	return members, checks.Wait()
}

func (c *Checked) refresh(ctx context.Context, place source.Place, name listed, moved func()) error {
	sizes, err := place.Sizes(ctx, c.Token.folder())
	if err != nil {
		return err
	}
	moved()
	listing := xxh3.HashString(fmt.Sprint(sizes)) // which is in the order of the names
	if listing == c.Listing {
		return nil
	}
	c.Listing = listing
	contents, err := name.contents(ctx, place)
	if err != nil {
		return err
	}
	for _, entry := range contents.Tables {
		table, err := entry.Read(ctx, place)
		if err != nil {
			return err
		}
		for _, file := range table.files() {
			if own, isOwn := strings.CutPrefix(file.Name, c.Token.folder()); isOwn && sizes[own] != file.Size {
				return damaged(place, file.Name, "has %d bytes, but was written with %d", sizes[own], file.Size)
			}
		}
		moved()
	}
	return nil
}

// files lists those that the record names, of its own backup and of earlier ones.
func (t Table) files() []File {
	files := slices.Concat(t.Earlier, t.labelFiles(), t.History.files())
	for _, part := range t.Parts {
		files = append(files, part.File)
	}
	return files
}

// token is that of the backup which wrote the file.
func (f File) token() Token { return Token(path.Base(path.Dir(f.Name))) }

// markNeeded marks the backups whose files a restore of this one would read. A table whose record is damaged needs none.
func (m Manifest) markNeeded(ctx context.Context, place source.Place, needed map[Token]bool) error {
	contents, err := readRecord[Contents](ctx, place, m.Contents)
	if err != nil && !errors.Is(err, errDamaged) {
		return err
	}
	for _, entry := range contents.Tables {
		table, err := entry.Read(ctx, place)
		if err != nil && !errors.Is(err, errDamaged) {
			return err
		}
		for _, file := range table.files() {
			needed[file.token()] = true
		}
	}
	return nil
}
