//go:build race

package page

// raceDetector would object to word's reading of bytes that it does not use, if another goroutine writes those.
const raceDetector = true
