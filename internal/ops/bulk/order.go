package bulk

import (
	"context"
	"slices"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/formats"
)

// This file has the order in which blocks are sent. A record counts blocks in that order, so a stock-take keeps the one
// with which it began. In any other, a later run would skip some rows and set others twice.

const (
	// places are sent to in turn. One core of each node applies a range's entries, so places must lie in different ranges.
	// They are as far apart as the file allows, since a range may have a whole store. With more places, more of them
	// share a range, whose saves then overlap and are rewritten together.
	places = 4

	// A record without Places is sent in waves of waveBlocks, each from wavePlaces of its own.
	wavePlaces, waveBlocks = 4, 2048
)

// choosePlaces returns a new record's Places. A tool that knows only waves would misread any but zero, and only once
// the cluster has format 11 does every node refuse such a tool. Until then no range has a whole store, either.
func choosePlaces(ctx context.Context, cluster *client.Client, source *Source) (int, error) {
	if len(source.blocks) <= waveBlocks { // one wave has places as far apart as can be
		return 0, nil
	}
	s, err := surveyKey(ctx, cluster, source.blocks[0].first)
	if err != nil || s.format < formats.V11.Number() {
		return 0, err
	}
	return places, nil
}

// inOrderOfSending returns a copy of some sorted blocks, in the order of a record that has so many Places.
func inOrderOfSending(blocks []block, places int) []block {
	order := make([]block, 0, len(blocks))
	if places > 0 {
		return appendInTurn(order, blocks, places)
	}
	for wave := range slices.Chunk(blocks, waveBlocks) {
		order = appendInTurn(order, wave, wavePlaces)
	}
	return order
}

// appendInTurn divides some blocks into so many equal stretches, and appends one block from each in turn.
func appendInTurn(order, blocks []block, stretches int) []block {
	stride := (len(blocks)-1)/stretches + 1
	for first := range stride {
		for i := first; i < len(blocks); i += stride {
			order = append(order, blocks[i])
		}
	}
	return order
}
