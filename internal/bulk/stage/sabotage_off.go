//go:build !testhooks

package stage

func (*files) sabotage(put putFunc) putFunc { return put }
