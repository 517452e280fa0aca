package attach

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"log/slog"
	"os"
	"time"

	"bulkhead/internal/fault"
	"bulkhead/internal/placement"
	"bulkhead/internal/wire"
)

const (
	putFile     = wire.Upload[int, File]("attach.put")
	getFile     = wire.Download[key]("attach.get")
	secureFiles = wire.Method[secureRequest, struct{}]("attach.secure")
)

type secureRequest struct {
	Shard int
	Files []File
}

func (s *Store) serve() {
	putFile.Handle(s.config.Server, s.receive)
	getFile.Handle(s.config.Server, s.send)
	secureFiles.Handle(s.config.Server, func(_ context.Context, req secureRequest) (struct{}, error) {
		// The caller leaves once a majority has answered, and the work is still wanted.
		return struct{}{}, s.Secure(s.ctx, req.Shard, req.Files)
	})
}

// receive names the file by what arrived, so one damaged on the way is simply not the one wanted.
func (s *Store) receive(ctx context.Context, shard int, body io.Reader) (File, error) {
	draft, err := s.newDraft(shard)
	if err != nil {
		return File{}, err
	}
	defer draft.discard()
	draft.writeback.unread = true // its builder verifies it, and usually leads
	if err := draft.readFrom(body); err != nil {
		return File{}, err
	}
	f, err := draft.finish()
	if err != nil {
		return File{}, err
	}
	return f, s.raise(ctx, key{shard, f}, synced)
}

func (s *Store) send(_ context.Context, k key, w io.Writer) error {
	file, err := os.Open(s.path(k))
	if errors.Is(err, fs.ErrNotExist) {
		return fault.New(fault.NotFound, "no copy")
	} else if err != nil {
		return err
	}
	defer file.Close()
	buffer := s.buffers.get()
	defer buffer.release()
	// Hiding the file's WriteTo makes CopyBuffer use the large buffer.
	_, err = io.CopyBuffer(w, struct{ io.Reader }{file}, buffer.data[:cap(buffer.data)])
	return err
}

// fetch replaces a missing or damaged file by the first good copy among the peers.
func (s *Store) fetch(ctx context.Context, k key, damage error) error {
	if !errors.Is(damage, fs.ErrNotExist) {
		slog.Warn("fetching a damaged file again", "shard", k.Shard, "error", damage)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	kind, failures := fault.Corrupt, damage
	for answer := range s.offers(ctx, k) {
		err := answer.err
		if err == nil {
			err = s.takeCopy(answer.body, k)
		}
		switch {
		case err == nil, fault.Is(err, fault.NoSpace):
			return err
		case fault.Is(err, fault.Unavailable):
			kind = fault.Unavailable
		}
		failures = errors.Join(failures, fault.New(kind, "%s: %w", answer.peer, err))
	}
	return cmp.Or[error](ctx.Err(), fault.New(kind, "no replica of shard %d gave a good copy of a staged file: %v", k.Shard, failures))
}

// askNextAfter keeps a peer that is cut off from this node alone from delaying every file.
const askNextAfter = 200 * time.Millisecond

type offer struct {
	peer string
	body io.ReadCloser
	err  error
}

// offers asks the peers for a file, each once the one before has failed or been
// slow to answer, and yields the answers as they come. Unread ones end with ctx.
func (s *Store) offers(ctx context.Context, k key) iter.Seq[offer] {
	return func(yield func(offer) bool) {
		peers, answers := s.config.Peers(k.Shard), make(chan offer)
		for asked, answered := 0, 0; answered < len(peers); {
			var impatience <-chan time.Time
			if asked < len(peers) {
				go s.ask(ctx, peers[asked], k, answers)
				asked, impatience = asked+1, time.After(askNextAfter)
			}
			select {
			case answer := <-answers:
				if answered++; !yield(answer) {
					return
				}
			case <-impatience:
			case <-ctx.Done():
				return
			}
		}
	}
}

func (s *Store) ask(ctx context.Context, peer placement.Node, k key, answers chan<- offer) {
	body, err := getFile.Open(ctx, s.config.Client, peer.Addr, k)
	select {
	case answers <- offer{peer.Name, body, err}:
	case <-ctx.Done():
		if err == nil {
			body.Close()
		}
	}
}

func (s *Store) takeCopy(body io.ReadCloser, k key) error {
	defer body.Close()
	draft, err := s.newDraft(k.Shard)
	if err != nil {
		return err
	}
	defer draft.discard()
	if err := draft.readFrom(body); err != nil {
		return err
	}
	if draft.content() != k.File {
		return fault.New(fault.Corrupt, "the copy does not match its hash")
	}
	_, err = draft.finish()
	return err
}

// Spread secures the large files here and on enough of the other voters to make a
// majority. An entry proposed before that would hold up the shard's log while they fetch.
func (s *Store) Spread(ctx context.Context, shard int, files []File, others []placement.Node) error {
	files = Large(files)
	if len(files) == 0 {
		return nil
	}
	// First here, so that the others find a good copy to fetch.
	if err := s.Secure(ctx, shard, files); err != nil {
		return err
	}
	answers := make(chan error, len(others))
	for _, peer := range others {
		go func() {
			_, err := secureFiles.Call(s.ctx, s.config.Client, peer.Addr, secureRequest{shard, files})
			answers <- err
		}()
	}
	var failure error
	for wanted, left := (len(others)+1)/2, len(others); wanted > 0; left-- {
		if left < wanted {
			return failure
		}
		select {
		case err := <-answers:
			if err == nil {
				wanted--
			} else {
				failure = err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
