package bench

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A ledger file carries what one run knows of Larchmont's counts to the next, so that its answers can be
// checked as strictly as the first run's. It is a line that names the catalogue and the shard, and then
// a record for each key that is not as it was loaded. Of two records for one key, the later counts.
//
// Before a run first writes a key, it appends a record that says that nothing is known of it, and at its
// end it writes the file anew. So a run that is killed costs the knowledge of only the keys that it wrote.
const recordBytes = 20

func appendRecord(b []byte, key int64, n note) []byte {
	b = binary.LittleEndian.AppendUint64(b, uint64(key))
	for _, field := range [...]int32{n.lo, n.hi, n.stray} {
		b = binary.LittleEndian.AppendUint32(b, uint32(field))
	}
	return b
}

func parseRecord(b []byte) (key int64, n note) {
	field := func(i int) int32 { return int32(binary.LittleEndian.Uint32(b[8+4*i:])) }
	return int64(binary.LittleEndian.Uint64(b)), note{lo: field(0), hi: field(1), stray: field(2), foreign: field(2) > 0}
}

func (b *Bench) ledgerHeading() string {
	c, division := b.cfg.Catalogue, ""
	if b.cfg.OwnStores {
		division = " with its own stores"
	}
	return fmt.Sprintf("ledger of %s with %d keys in %d stores, shard %d of %d%s\n",
		c.Name, c.Keys, c.Stores, b.cfg.Shard, b.cfg.Shards, division)
}

// unfinishedLoad stands in a ledger file for its heading, from the beginning of a load to its end.
const unfinishedLoad = "unfinished load\n"

// LoadWithLedger runs a load, and deletes the ledger file of the last. Unless the load succeeds, it leaves a file that
// OpenLedger refuses, since a later run would take every missing row for a wrong answer.
func LoadWithLedger(path string, load func() error) error {
	if err := os.WriteFile(path, []byte(unfinishedLoad), 0o644); err != nil {
		return err
	}
	if err := load(); err != nil {
		return err
	}
	return os.Remove(path)
}

// OpenLedger takes up what earlier runs of this shard knew of Larchmont's counts. Every run since the
// load must have used the file; if there is none, the catalogue is taken to be as it was loaded.
func (b *Bench) OpenLedger(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	// Two generators on the same keys would each take the other's writes for wrong answers.
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return errors.Join(fmt.Errorf("%s is in use by another run, which must end first: %w", path, err), file.Close())
	}
	if err := b.readLedger(file); err != nil {
		return errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	b.ledgerFile = file
	go keepWrittenBack(file)
	for _, l := range b.lanes {
		l.ledger.loaded, l.ledger.file = true, file
	}
	return nil
}

// keepWrittenBack syncs a file every second, until it is closed. The kernel would let minutes of it gather, and then
// write them all at once, which holds up the logs of any nodes on the same disk.
func keepWrittenBack(file *os.File) {
	for file.Sync() == nil {
		time.Sleep(time.Second)
	}
}

func (b *Bench) readLedger(file *os.File) error {
	in := bufio.NewReaderSize(file, 1<<20)
	heading, err := in.ReadString('\n')
	if heading == "" && err == io.EOF {
		_, err := file.WriteString(b.ledgerHeading())
		return err
	}
	if heading == unfinishedLoad {
		return errors.New("the catalogue's load did not finish, so run it again without --reuse")
	}
	if heading != b.ledgerHeading() {
		return fmt.Errorf("it is the %.100q, not the %q", heading, b.ledgerHeading())
	}
	record := make([]byte, recordBytes)
	_, _, sharers := b.cfg.division()
	for size := int64(len(heading)); ; size += recordBytes {
		if _, err := io.ReadFull(in, record); err == io.EOF || err == io.ErrUnexpectedEOF {
			return file.Truncate(size) // the write that a torn record announced was never sent
		} else if err != nil {
			return err
		}
		key, n := parseRecord(record)
		if key < 0 || key >= b.cfg.Catalogue.Keys || n.lo < 0 {
			return fmt.Errorf("the record at byte %d is damaged", size)
		}
		g := &b.lanes[b.cfg.Catalogue.ownerOf(key, len(b.lanes)*sharers)/sharers].ledger
		g.replace(key, g.rows.get(key), g.rowOf(n))
	}
}

// announce tells the file of the keys that are about to be written.
func (g *ledger) announce() {
	if len(g.unannounced) > 0 && g.fileErr == nil {
		_, g.fileErr = g.file.Write(g.unannounced)
	}
	g.unannounced = g.unannounced[:0]
}

// CloseLedger leaves all that is known in the file, if one is open.
func (b *Bench) CloseLedger() error {
	if b.ledgerFile == nil {
		return nil
	}
	path := b.ledgerFile.Name()
	err := b.ledgerFile.Close()
	b.ledgerFile = nil
	for _, l := range b.lanes {
		err, l.ledger.file = errors.Join(err, l.ledger.fileErr), nil
	}
	if failed := b.writeLedger(path + ".new"); failed != nil {
		return errors.Join(failed, err)
	}
	return os.Rename(path+".new", path)
}

func (b *Bench) writeLedger(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(file, 1<<20) // which keeps its first error for Flush
	out.WriteString(b.ledgerHeading())
	for _, l := range b.lanes {
		for key, n := range l.ledger.all() {
			out.Write(appendRecord(out.AvailableBuffer(), key, n))
		}
	}
	return errors.Join(out.Flush(), file.Sync(), file.Close())
}
