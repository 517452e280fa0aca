package source

import (
	"fmt"

	"github.com/zeebo/xxh3"
)

// SentVersion is that of a client's file with some hash. It has the form of an ETag, since it too stands for the bytes.
func SentVersion(whole xxh3.Uint128) string { return fmt.Sprintf(`"%x"`, whole.Bytes()) }

// Original takes the bytes of a client's file that is stored in another spelling. The zero value has none.
type Original struct {
	whole xxh3.Hasher
	head  xxh3.Hasher
	block *xxh3.Hasher
	size  int64
	sum   uint64
}

// Write never fails.
func (o *Original) Write(p []byte) (int, error) {
	_, _ = o.whole.Write(p)
	_, _ = o.head.Write(p[:min(int64(len(p)), max(headBytes-o.size, 0))])
	for rest := p; len(rest) > 0; {
		if o.size%SumBlock == 0 {
			o.sum, o.block = o.total(), xxh3.NewSeed(uint64(o.size))
		}
		n, _ := o.block.Write(rest[:min(int64(len(rest)), SumBlock-o.size%SumBlock)])
		rest, o.size = rest[n:], o.size+int64(n)
	}
	return len(p), nil
}

func (o *Original) total() uint64 {
	if o.block == nil {
		return 0
	}
	return o.sum + o.block.Sum64()
}

// Head is the Hash of the Block that IsHead.
func (o *Original) Head() uint64 { return o.head.Sum64() }

// Objects describes the bytes as a local file, and as one that a client sends unchanged. They have no names.
func (o *Original) Objects() []Object {
	return []Object{{Size: o.size, Sum: o.total()}, {Size: o.size, Version: SentVersion(o.whole.Sum128())}}
}
