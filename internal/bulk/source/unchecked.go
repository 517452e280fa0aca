package source

import (
	"context"
	"sync"
)

// Unchecked gathers the objects that have or may have a checksum, but whose store has withheld what it takes to check them.
type Unchecked struct{ urls sync.Map }

type uncheckedKey struct{}

// WatchChecks returns a context whose downloads report such objects.
func WatchChecks(ctx context.Context) (context.Context, *Unchecked) {
	u := new(Unchecked)
	return context.WithValue(ctx, uncheckedKey{}, u), u
}

// Has reports whether an object is among them.
func (u *Unchecked) Has(o Object) bool {
	_, found := u.urls.Load(o.URL)
	return found
}

func (d *download) noteUnchecked() {
	if u, ok := d.ctx.Value(uncheckedKey{}).(*Unchecked); ok {
		u.urls.Store(d.object.URL, nil)
	}
}
