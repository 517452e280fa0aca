package account

import (
	"math/bits"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"
)

// Login finds the account of a user who connects from an address, or returns nil. The narrowest
// host that matches wins, and an anonymous account counts only if none of the user's does.
func (s *Set) Login(user string, from netip.Addr) (found *mysql_db.User) {
	var best fit
	for _, wanted := range []string{user, ""} {
		for name, account := range s.users {
			if name.User != wanted {
				continue
			}
			f := fitOf(name.Host, from.Unmap().WithZone(""))
			if order := slices.Compare(f[:], best[:]); order > 0 || order == 0 && found != nil && name.Host < found.Host {
				found, best = account, f
			}
		}
		if found != nil {
			break
		}
	}
	return found
}

// fit is a host's form, and how narrow it is among those of that form. The zero fit does not match.
type fit [2]int

// The forms of a host, widest first.
const (
	otherLoopback = iota + 1 // ::1 for 127.0.0.1, or the reverse
	pattern
	network
	literal
)

var wildcards = strings.NewReplacer("%", ".*", "_", ".")

func fitOf(host string, from netip.Addr) fit {
	names := []string{from.String()}
	if isLocalhost(from) {
		names = append(names, "localhost")
	}
	host = strings.ToLower(host)
	if at := slices.Index(names, host); at >= 0 {
		return fit{literal, at} // localhost comes before its address
	}
	if address, err := netip.ParseAddr(host); err == nil && isLocalhost(address) && isLocalhost(from) {
		return fit{otherLoopback}
	}
	if size, ok := networkBits(host, from); ok {
		return fit{network, size}
	}
	matcher, err := regexp.Compile("^" + wildcards.Replace(regexp.QuoteMeta(host)) + "$")
	if err == nil && slices.ContainsFunc(names, matcher.MatchString) {
		// A fixed character narrows it more than a _, and that more than a %.
		return fit{pattern, 2*len(host) - 2*strings.Count(host, "%") - strings.Count(host, "_")}
	}
	return fit{}
}

func isLocalhost(a netip.Addr) bool {
	return a == netip.IPv6Loopback() || a == netip.AddrFrom4([4]byte{127, 0, 0, 1})
}

// networkBits counts the bits that a host such as 10.1.0.0/16 or 10.1.0.0/255.255.0.0 fixes, if from is in it.
func networkBits(host string, from netip.Addr) (size int, ok bool) {
	if prefix, err := netip.ParsePrefix(host); err == nil {
		return prefix.Bits(), prefix.Contains(from)
	}
	first, rest, _ := strings.Cut(host, "/")
	base, _ := netip.ParseAddr(first) // what is no address is not Is4
	mask, _ := netip.ParseAddr(rest)
	if !base.Is4() || !mask.Is4() || !from.Is4() {
		return 0, false
	}
	for i, fixed := range mask.As4() {
		if from.As4()[i]&fixed != base.As4()[i] {
			return 0, false
		}
		size += bits.OnesCount8(fixed)
	}
	return size, true
}
