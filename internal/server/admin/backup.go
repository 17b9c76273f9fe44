package admin

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/chores"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/server/core"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file is the node's side of larch backup.

const (
	// maxOpenImages bounds the images that keep replaced files on the disk. One more is refused, for now.
	maxOpenImages = 64
	// imagePatience is how long an image stays open without a call, as when its backup has been killed.
	imagePatience = time.Minute
	// sliceBytes of a part are hashed or sent at a time. A whole part would keep a core from the clients for over 10 ms.
	sliceBytes = 512 << 10

	// maxSendingParts bounds the parts of one image that are in memory. A backup asks for half as many at once.
	maxSendingParts = 16

	sweepItems, sweepBytes = 1 << 16, 8 << 20
)

var errNoImage = errors.New("this node has no current replica of that range, or has closed its image")

// openImages are the images that backups are reading, by handle.
type openImages struct {
	mu  sync.Mutex
	all map[uint64]*openImage
}

type openImage struct {
	mu sync.Mutex // keeps the image from being closed while it is read
	*statedb.Image
	expiry *time.Timer
	// sending has the whole of each part whose slices are being asked for, by its number.
	sending map[uint32]*adminpb.ImagePart
}

// add takes an image over, and closes it if there are too many.
func (o *openImages) add(image *statedb.Image) (handle uint64, _ error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.all) == maxOpenImages {
		image.Close()
		return 0, errors.New("too many of this node's ranges are being backed up at once")
	}
	if o.all == nil {
		o.all = map[uint64]*openImage{}
	}
	handle = rand.Uint64() // so that one from before a restart finds nothing
	o.all[handle] = &openImage{
		Image: image, sending: map[uint32]*adminpb.ImagePart{},
		expiry: time.AfterFunc(imagePatience, func() { o.close(handle) }),
	}
	return handle, nil
}

func (o *openImages) read(
	request *adminpb.ImagePartRequest, yield func(), failed func(*statedb.Image, error),
) (*adminpb.ImagePart, error) {
	o.mu.Lock()
	open := o.all[request.Handle]
	o.mu.Unlock()
	if open == nil {
		return nil, errNoImage
	}
	open.mu.Lock()
	defer open.mu.Unlock()
	if open.Image == nil {
		return nil, errNoImage
	}
	open.expiry.Reset(imagePatience)
	if open.sending[request.Part] == nil {
		if err := open.load(request.Part, yield); err != nil {
			failed(open.Image, err)
			return nil, err
		}
	}
	whole := open.sending[request.Part]
	rest := whole.Data[min(request.Offset, uint64(whole.Size)):]
	if request.OmitData {
		rest = nil
	}
	if len(rest) <= sliceBytes {
		delete(open.sending, request.Part)
	}
	return &adminpb.ImagePart{Sha256: whole.Sha256, Size: whole.Size, Data: rest[:min(len(rest), sliceBytes)]}, nil
}

func (open *openImage) load(number uint32, yield func()) error {
	data, err := open.Part(int(number))
	if err != nil {
		return err
	}
	sum := sha256.New()
	for slice := range slices.Chunk(data, sliceBytes) {
		yield()
		sum.Write(slice)
	}
	if len(open.sending) == maxSendingParts { // some have been abandoned, and any other can be read again
		clear(open.sending)
	}
	open.sending[number] = &adminpb.ImagePart{Sha256: sum.Sum(nil), Size: int64(len(data)), Data: data}
	return nil
}

func (o *openImages) close(handle uint64) {
	o.mu.Lock()
	open := o.all[handle]
	delete(o.all, handle)
	o.mu.Unlock()
	if open == nil {
		return
	}
	open.mu.Lock()
	defer open.mu.Unlock()
	open.expiry.Stop()
	open.Close()
	open.Image = nil
}

// capture returns the image of the replica that a request describes. The caller must close it.
func capture(ctx context.Context, m *core.Member, request *adminpb.ImageRequest) (*statedb.Image, error) {
	captured := make(chan *statedb.Image)
	m.Host.Image(keyspace.RangeID(request.Range), func(image *statedb.Image) {
		go func() {
			select {
			case captured <- image:
			case <-ctx.Done():
				image.Close()
			}
		}()
	})
	select {
	case image := <-captured:
		if image != nil && fits(&image.Meta, request) {
			return image, nil
		}
		image.Close()
	case <-ctx.Done():
	}
	return nil, toStatus(errNoImage)
}

// fits is never true of the directory, which has the cluster's secrets.
func fits(meta *statedb.Meta, request *adminpb.ImageRequest) bool {
	return !meta.Range.IsDirectory() && meta.Range.Contains(string(request.Key)) && meta.Applied.Index >= request.Applied
}

func (s service) ConfirmRange(ctx context.Context, request *adminpb.ImageRequest) (*adminpb.ImageRequest, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	// A replica that answers a read has applied every write that was acknowledged before it. Only a scan may be
	// of the empty key, at which the first range begins.
	key := string(request.Key)
	scan := command.Command{Op: command.Scan, End: key + "\x00", N: 1, M: command.MaxItemBytes}
	read := &command.Call{Request: command.Request{Key: key, Commands: []command.Command{scan}}}
	err = await(ctx, func(done func(error)) {
		read.Caller = command.CallerFunc(func(*command.Call) { done(unanswered(read)) })
		m.Host.Submit([]*command.Call{read})
	})
	if err != nil {
		return nil, err
	}
	image, err := capture(ctx, m, request)
	if err != nil {
		return nil, err
	}
	defer image.Close()
	m.Host.AnnounceCommit(image.Meta.Range.ID) // the backup will now wait for a follower to get as far
	return &adminpb.ImageRequest{Range: request.Range, Key: request.Key, Applied: image.Meta.Applied.Index}, nil
}

func unanswered(call *command.Call) error {
	if call.Status == command.Done {
		return nil
	}
	if call.Cause == command.Mending {
		return errors.New(call.Reason)
	}
	return fmt.Errorf("a range does not answer just now (%v); see larch status", call.Status)
}

func (s service) OpenImage(ctx context.Context, request *adminpb.ImageRequest) (*adminpb.Image, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	image, err := capture(ctx, m, request)
	if err != nil {
		return nil, err
	}
	outline, parts := image.Outline()
	handle, err := s.images.add(image)
	reply := &adminpb.Image{Handle: handle, Outline: outline, Parts: uint32(parts), Lineage: uint64(m.Lineage)}
	return reply, toStatus(err)
}

func (s service) ReadImage(ctx context.Context, request *adminpb.ImagePartRequest) (*adminpb.ImagePart, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	var part *adminpb.ImagePart
	read := make(chan error, 1)
	m.Host.Chores().Do(chores.Backup, func() (bytes int) {
		err := ctx.Err() // nobody may be waiting any more
		if err == nil {
			part, err = s.images.read(request, s.Core.Yield, m.Host.ImageFailed)
		}
		bytes = len(part.GetData())
		read <- err
		return bytes
	})
	select {
	case err := <-read:
		return part, toStatus(err)
	case <-ctx.Done():
		return nil, toStatus(ctx.Err())
	}
}

func (s service) CloseImage(_ context.Context, request *adminpb.ImagePartRequest) (*adminpb.Empty, error) {
	s.images.close(request.Handle)
	return &adminpb.Empty{}, nil
}

func (s service) Sweep(ctx context.Context, request *adminpb.SweepRequest) (*adminpb.SweepReply, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	cursor, err := command.ParseCursor(request.Cursor)
	if err != nil {
		return nil, refusal(err)
	}
	call := &command.Call{Request: cursor.Request(command.ArchiveSweep, sweepItems)}
	began := time.Now()
	router.Gather(m.Router, call, sweepBytes, ctx.Done())
	if call.Status == command.Invalid {
		return nil, refusal(errors.New(call.Reason))
	}
	if err := unanswered(call); err != nil || ctx.Err() != nil {
		return nil, toStatus(errors.Join(err, ctx.Err()))
	}
	reply := &adminpb.SweepReply{
		Cluster: m.Cluster, Lineage: uint64(m.Lineage), OriginMs: time.Now().Add(-m.Clock.Now()).UnixMilli(),
	}
	result := &call.Results[0]
	if result.Code == command.Trimmed {
		return reply, nil
	}
	reply.BeganMs, reply.Newest = began.UnixMilli(), result.Held
	for _, item := range result.Items {
		reply.Changes = adminpb.AppendChange(reply.Changes, item)
	}
	cursor, err = cursor.Next(result)
	reply.Cursor = cursor.String()
	return reply, toStatus(err)
}

func (s service) NoteBackup(ctx context.Context, note *adminpb.BackupNote) (*adminpb.Empty, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	replace := func(old string) (string, error) {
		// A late copy must not undo a later note. One from the future was made by a wrong clock.
		if noted, _ := strconv.ParseInt(old, 10, 64); note.ReachesMs < noted && noted <= time.Now().UnixMilli() {
			return old, nil
		}
		return strconv.FormatInt(note.ReachesMs, 10), nil
	}
	return &adminpb.Empty{}, await(ctx, func(done func(error)) { m.Directory.Update(directory.BackupRecord, replace, done) })
}

// LastBackup returns the last moment that a backup of the cluster can restore, if it has had one.
func LastBackup(cache *directory.Cache) (reaches time.Time, exists bool) {
	millis, err := strconv.ParseInt(cache.Record(directory.BackupRecord).Value, 10, 64)
	return time.UnixMilli(millis), err == nil
}
