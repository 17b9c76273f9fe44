package directory

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
)

const (
	// essentialsFile is small and written promptly: it is how a restarted node finds its peers.
	essentialsFile = "directory-nodes"
	// wholeFile only spares a restarted node some pulling and some redirects.
	wholeFile = "directory"
	// informedFile has no records, and in place of a version the incarnation in which the node was last Informed.
	informedFile = "directory-informed"
	fileFormat   = 1

	essentialsDelay = 50 * time.Millisecond
	// The whole cache is saved after a delay that grows with its size, which bounds the bytes written a second.
	wholeDelay          = 5 * time.Second
	wholeDelayPerRecord = time.Millisecond
)

// saver keeps the cache on disk, on a worker of its own.
type saver struct {
	d                       *Directory
	pool                    sched.Pool
	essentialsDue, wholeDue atomic.Bool
	wholeRecords            atomic.Int64
	essentials              atomic.Pointer[[]command.Record] // as they are on disk
}

// Saved reports whether a restart would bring back all of Records(prefix) as they are.
func (d *Directory) Saved(prefix string) bool {
	saved := slices.DeleteFunc(slices.Clone(*d.saver.essentials.Load()), func(rec command.Record) bool { return !strings.HasPrefix(rec.Name, prefix) })
	return slices.EqualFunc(saved, d.Records(prefix), func(a, b command.Record) bool { return a.Name == b.Name && a.Epoch == b.Epoch })
}

// FileNames names the files in which a folder keeps what it knows of its cluster.
func FileNames() []string { return []string{essentialsFile, wholeFile, informedFile, planFile} }

// SavedNodes returns a folder's cluster and the nodes that it last knew of, without opening its store.
func SavedNodes(files Files) (cluster uint64, _ []Node, _ error) {
	saved, err := readFile(files, essentialsFile)
	return saved.cluster, Merge(saved.records).Fleet().Nodes, err
}

// Load returns the cache that a folder has saved of a cluster's directory.
func Load(files Files, cluster uint64) (*Cache, error) {
	c := NewCache()
	for _, name := range []string{wholeFile, essentialsFile} {
		saved, err := readFile(files, name)
		if err != nil {
			return nil, err
		}
		if saved.cluster == cluster {
			c.Apply(saved.records, saved.version)
		}
	}
	return c, nil
}

// savedFile is the contents of one of the files. It is empty if there is none.
type savedFile struct {
	cluster, version uint64
	records          []command.Record
}

func readFile(files Files, name string) (savedFile, error) {
	data, err := files.ReadFile(name)
	if data == nil || err != nil {
		return savedFile{}, err
	}
	r := wire.Read(data)
	format, saved := r.Byte(), savedFile{r.Fixed(), r.Uint(), readRecords(&r)}
	if r.Err() != nil || format != fileFormat {
		return savedFile{}, unreadable(name)
	}
	return saved, nil
}

// load notes what is on disk, once the cache has been loaded from there.
func (s *saver) load() error {
	records := s.d.Records("")
	s.essentials.Store(&records)
	saved, err := readFile(s.d.cfg.Files, informedFile)
	s.d.informed.Store(saved.cluster == s.d.cfg.Cluster && saved.version == uint64(s.d.cfg.Self.Store.Incarnation))
	return err
}

func (s *saver) start() {
	s.pool = s.d.cfg.Runtime.Pool("directory", 1)
	s.d.OnChange(func(records []command.Record) {
		if slices.ContainsFunc(records, func(rec command.Record) bool { return essential(rec.Name) }) {
			s.schedule(&s.essentialsDue, essentialsDelay, s.saveEssentials)
		}
		s.schedule(&s.wholeDue, wholeDelay+time.Duration(s.wholeRecords.Load())*wholeDelayPerRecord, s.saveWhole)
	})
}

func (s *saver) schedule(due *atomic.Bool, delay time.Duration, save func() error) {
	if !due.CompareAndSwap(false, true) {
		return
	}
	s.d.cfg.Runtime.After(delay, func() {
		s.pool.Submit(sched.Func(func() {
			due.Store(false)
			if err := save(); err != nil {
				s.d.cfg.Logger.Warn("cannot save the directory; will try again", "error", err)
				s.schedule(due, wholeDelay, save)
			}
		}))
	})
}

func (s *saver) saveEssentials() error {
	records := s.d.Records("")
	err := s.d.cfg.Files.WriteFile(essentialsFile, encodeFile(s.d.cfg.Cluster, 0, records))
	if err == nil {
		s.essentials.Store(&records)
	}
	return err
}

func (s *saver) saveInformed() error {
	if err := s.saveEssentials(); err != nil {
		return err
	}
	return s.d.cfg.Files.WriteFile(informedFile, encodeFile(s.d.cfg.Cluster, uint64(s.d.cfg.Self.Store.Incarnation), nil))
}

func (s *saver) saveWhole() error {
	records, version := s.d.everything()
	slices.SortFunc(records, func(a, b command.Record) int { return strings.Compare(a.Name, b.Name) })
	s.wholeRecords.Store(int64(len(records)))
	return s.d.cfg.Files.WriteFile(wholeFile, encodeFile(s.d.cfg.Cluster, version, records))
}

func encodeFile(cluster, version uint64, records []command.Record) []byte {
	return appendRecords(wire.Uint(wire.Fixed([]byte{fileFormat}, cluster), version), records)
}

func unreadable(name string) error {
	return fmt.Errorf("the file %q in the data folder is damaged, or from a newer version of Larch", name)
}

// SavedReplicas returns how many replicas a folder's cluster keeps of each range, or zero if the folder does not say.
// Whatever is wrong with the files is left for Open to find.
func SavedReplicas(files Files) int {
	saved, _ := readFile(files, essentialsFile)
	replicas := Merge(saved.records).Fleet().Replicas
	if plan, _ := PreparedPlan(files); replicas == 0 && plan != nil { // a founder serves before it has saved its cache
		return plan.Settings.Replicas
	}
	return replicas
}

// SavedAddr returns the address that SavedNodes has for a node, or "".
func SavedAddr(files Files, node keyspace.NodeID) string {
	_, nodes, _ := SavedNodes(files) // whatever is wrong with the file is left for Load to find
	for _, n := range nodes {
		if n.ID == node {
			return n.Addr
		}
	}
	return ""
}
