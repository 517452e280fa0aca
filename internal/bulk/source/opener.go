package source

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// Opener is Sources.Open for one file after another. It keeps the last one's folder open,
// since judging a local path costs more than reading a small file. It serves one goroutine.
type Opener struct {
	sources *Sources
	root    *folder
	// dir is nil if its files must be opened by their whole paths. Its path is given, and resolved after following links.
	dir             *os.File
	given, resolved string
}

// NewOpener returns an Opener, which must be closed after each series of files.
func (s *Sources) NewOpener() *Opener { return &Opener{sources: s} }

// Open has the contract of Sources.Open, to which it leaves links and whatever fails.
func (p *Opener) Open(ctx context.Context, o Object, span Span) (io.ReadCloser, error) {
	if o.Remote() || o.Held != "" {
		return p.sources.Open(ctx, o, span)
	}
	path := filepath.Clean(strings.TrimPrefix(o.URL, fileScheme))
	dir, name := filepath.Split(path)
	if dir != p.given {
		p.enter(dir)
	}
	if p.dir != nil && !p.root.isForbidden(filepath.Join(p.resolved, name)) {
		if file, err := openIn(p.dir, name, 0); err == nil {
			return &localFile{ctx: ctx, file: file, object: o, offset: span.Start}, nil
		}
	}
	return p.sources.Open(ctx, o, span)
}

func (p *Opener) enter(dir string) {
	p.Close()
	p.given = dir
	var err error
	if p.root, err = p.sources.folder(); err != nil {
		return
	}
	if p.resolved, err = p.root.resolve(filepath.Clean(dir)); err == nil {
		p.dir, _ = p.root.openResolved(p.resolved, unix.O_DIRECTORY)
	}
}

// Close lets go of the folder. The files stay open.
func (p *Opener) Close() {
	if p.dir != nil {
		_ = p.dir.Close() // nothing was written
	}
	p.dir, p.given = nil, ""
}
