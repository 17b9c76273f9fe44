// Package layers holds no code, only the test that imports run downwards.
package layers
