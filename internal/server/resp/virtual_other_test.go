//go:build !linux

package resp

import "net"

func inFlight([]net.Conn) bool { return false }
