package source

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/content"
)

// SumBlock is the length of the blocks whose hashes add up to a file's Sum, by which releases before 0.8 knew it.
const SumBlock = 4 << 20

// NeedsSum reports whether only reading a file can tell its bytes: it is local, or its store gives no ETag.
func (o Object) NeedsSum() bool { return !strings.HasPrefix(o.Version, `"`) }

// SentVersion is that of a client's file with some hash. It has the form of an ETag, since it too stands for the bytes.
func SentVersion(whole xxh3.Uint128) string { return fmt.Sprintf(`"%x"`, whole.Bytes()) }

// IsSummed reports whether Sum is known.
func (o Object) IsSummed() bool { return o.Sum != 0 || o.Size == 0 }

// Block is the part of a file from Start, which is a multiple of SumBlock.
type Block struct {
	Object Object
	Start  int64
	// IsHead cuts the block to the file's first 64 KiB.
	IsHead bool `cbor:",omitempty"`
}

// Size is less than SumBlock for a file's last.
func (b Block) Size() int64 {
	if b.IsHead {
		return min(content.HeadBytes, b.Object.Size)
	}
	return min(SumBlock, b.Object.Size-b.Start)
}

// hashStep is what Hash reads at a time.
const hashStep = 128 << 10

// Hash reads a block, and calls pace with the length of each read before it.
func (p *Opener) Hash(ctx context.Context, b Block, pace func(bytes int) error) (uint64, error) {
	file, err := p.Open(ctx, b.Object, Span{b.Start, b.Start + b.Size()})
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	hash := xxh3.NewSeed(uint64(b.Start))
	buffer := pool.Get(hashStep)
	defer pool.Put(buffer)
	for left := b.Size(); left > 0; left -= hashStep {
		step := buffer[:min(hashStep, left)]
		if err := pace(len(step)); err != nil {
			return 0, err
		} else if _, err := io.ReadFull(file, step); err != nil {
			return 0, err
		}
		_, _ = hash.Write(step) // it never fails
	}
	return hash.Sum64(), nil
}

// stampOf is 0 for a file that is gone. Files of one tick share their times, and a link may lead to each in turn.
// The device is left out, since its number differs between the machines of a shared mount.
func stampOf(path string) int64 {
	testhook.Wait(context.Background(), "hung-mount") // like the call, it heeds no context
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return 0
	}
	return int64(xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, stat.Ino), uint64(stat.Ctim.Nano())))
}

// Touched returns the local files that have a new Stamp under their old size and Version, so that only their bytes can tell.
func Touched(ctx context.Context, objects []Object, checked func()) ([]Object, error) {
	touched := make([]bool, len(objects))
	var group goroutines.Group
	group.SetLimit(statWorkers)
	for i, o := range objects {
		if o.Stamp != 0 && !o.Remote() && ctx.Err() == nil {
			group.Go(func() error {
				defer checked()
				path := strings.TrimPrefix(o.URL, fileScheme)
				if info, err := os.Stat(path); err == nil {
					now := fileObject(path, info)
					touched[i] = now.Size == o.Size && now.Version == o.Version && now.Stamp != o.Stamp
				}
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var found []Object
	for i, o := range objects {
		if touched[i] {
			found = append(found, o)
		}
	}
	return found, ctx.Err()
}
