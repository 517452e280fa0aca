package headroom

import (
	"io"

	"bulkhead/internal/base/fault"
)

// Writer returns one that gives fault.NoSpace once the disk of dir, where out writes, is down to the reserve.
func (r Reserve) Writer(out io.Writer, dir string) io.Writer {
	return &sparingWriter{out: out, reserve: r, dir: dir}
}

type sparingWriter struct {
	out     io.Writer
	reserve Reserve
	dir     string
	allowed int // bytes, until the next look
}

func (w *sparingWriter) Write(p []byte) (written int, _ error) {
	const step = 256 << 10
	for written < len(p) {
		if w.allowed == 0 {
			if err := w.reserve.Check(w.dir); fault.Is(err, fault.NoSpace) && Negligible(w.dir) > 0 { // some mounts give no size
				return written, err
			}
			w.allowed = step
		}
		n, err := w.out.Write(p[written:min(len(p), written+w.allowed)])
		written, w.allowed = written+n, w.allowed-n
		if err != nil {
			return written, Classify(err)
		}
	}
	return written, nil
}
