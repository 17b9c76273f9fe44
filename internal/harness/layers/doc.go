// Package layers holds no code, only tests of the source: that imports run downwards, and that no format changes unnoticed.
package layers
