package target

import (
	"sync"

	"github.com/larchkv/larch/internal/base/command"
)

// maxStreamedBatches may await their replies on one connection. The socket fills long before that.
const maxStreamedBatches = 1 << 12

// streamed is a Redis connection that sends each batch without waiting for the replies to the last, as libraries do
// that share one connection among their callers. Its backlog thus reaches the server, which can refuse it.
type streamed struct {
	connection
	awaited chan []*command.Call // nil until it has connected
	reading sync.WaitGroup
}

func (s *streamed) serve(batch []*command.Call) {
	if !s.isConnectedFor(batch) {
		return
	}
	if s.awaited == nil {
		s.awaited = make(chan []*command.Call, maxStreamedBatches)
		s.reading.Go(s.read)
	}
	s.encode(batch)
	s.awaited <- append([]*command.Call(nil), batch...)
	if _, err := s.conn.Write(s.out); err != nil {
		s.close()
	}
}

func (s *streamed) read() {
	var err error
	for batch := range s.awaited {
		for len(batch) > 0 && err == nil {
			if err = s.readReply(batch[0]); err == nil {
				batch[0].Finish(batch[0].Status)
				batch = batch[1:]
			}
		}
		if err != nil {
			s.conn.Close() // so that serve connects afresh
			Fail(batch, command.Unknown, err.Error())
		}
	}
}

func (s *streamed) close() {
	if s.awaited != nil {
		s.conn.Close()
		close(s.awaited)
		s.reading.Wait()
		s.conn, s.awaited = nil, nil
	}
}
