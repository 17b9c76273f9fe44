package faults

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// fakeLab has nodes that are only names, with real folders. It fails the test if a fault misuses one.
type fakeLab struct {
	t   *testing.T
	dir string

	mu     sync.Mutex
	harms  map[string]bool // what stands now, such as "a is down"
	harmed map[string]bool // the nodes of NoteHarmedDisk
	serial int
}

var nodeNames = []string{"a", "b", "c"}

func newStage(t *testing.T, seed uint64) (Stage[string], *fakeLab) {
	l := &fakeLab{t: t, dir: t.TempDir(), harms: map[string]bool{}, harmed: map[string]bool{}}
	for _, n := range nodeNames {
		l.write(n, "first")
	}
	return Stage[string]{
		Lab: l, Ctx: t.Context(), Random: rand.New(rand.NewPCG(seed, 0)), Copy: CopyFiles,
		Victims: nodeNames[:1], Others: nodeNames[1:],
	}, l
}

// write stores a text in a node's folder and among its marks, as a running node would.
func (l *fakeLab) write(n, text string) {
	data, marks := l.Folders(n)
	for _, dir := range []string{data, marks} {
		l.check(os.MkdirAll(dir, 0o755))
		l.check(os.WriteFile(filepath.Join(dir, "file"), []byte(text), 0o644))
	}
}

func (l *fakeLab) read(n string) (data, marks string) {
	dataDir, marksDir := l.Folders(n)
	inData, _ := os.ReadFile(filepath.Join(dataDir, "file")) // a missing file reads as nothing
	inMarks, _ := os.ReadFile(filepath.Join(marksDir, "file"))
	return string(inData), string(inMarks)
}

func (l *fakeLab) check(err error) {
	if err != nil {
		l.t.Error(err)
	}
}

func (l *fakeLab) set(nodes []string, harm string, stands bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range nodes {
		if l.harms[n+" "+harm] == stands {
			l.t.Errorf("it was already %v that %s %s", stands, n, harm)
		}
		if l.harms[n+" "+harm] = true; !stands {
			delete(l.harms, n+" "+harm)
		}
	}
}

func (l *fakeLab) standing() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	var harms []string
	for harm := range maps.Keys(l.harms) {
		text, _, _ := strings.Cut(harm, " #")
		harms = append(harms, text)
	}
	slices.Sort(harms)
	return strings.Join(harms, "; ")
}

func (l *fakeLab) requireDown(nodes []string) {
	for _, n := range nodes {
		if !strings.Contains(l.standing(), n+" is down") {
			l.t.Errorf("the machine of %s was changed while it ran", n)
		}
	}
}

func (l *fakeLab) Kill(nodes ...string)            { l.set(nodes, "is down", true) }
func (l *fakeLab) Stop(nodes ...string)            { l.Kill(nodes...) }
func (l *fakeLab) StopForReboot(nodes ...string)   { l.Kill(nodes...) }
func (l *fakeLab) Start(nodes ...string)           { l.set(nodes, "is down", false) }
func (l *fakeLab) AwaitReady(string)               {}
func (l *fakeLab) Pause(nodes ...string)           { l.set(nodes, "is paused", true) }
func (l *fakeLab) Resume(nodes ...string)          { l.set(nodes, "is paused", false) }
func (l *fakeLab) ResetMachines(nodes ...string)   { l.requireDown(nodes) }
func (l *fakeLab) ChangeAddresses(nodes ...string) { l.requireDown(nodes) }
func (l *fakeLab) NoteHarmedDisk(n string)         { l.requireDown([]string{n}); l.harmed[n] = true }
func (l *fakeLab) Abort(err error)                 { l.t.Error(err) }

func (l *fakeLab) Folders(n string) (data, marks string) {
	return filepath.Join(l.dir, n), filepath.Join(l.dir, n+".marks")
}

func (l *fakeLab) until(subject, harm string) (heal func()) {
	l.serial++
	harm = fmt.Sprint(harm, " #", l.serial)
	l.set([]string{subject}, harm, true)
	return func() { l.set([]string{subject}, harm, false) }
}

func (l *fakeLab) LimitFreeSpace(n string, bytes int64) func() {
	return l.until(n, fmt.Sprint("has ", bytes, " bytes"))
}

func (l *fakeLab) Impair(i Impairment[string]) func() {
	return l.until(fmt.Sprint(i.From), fmt.Sprint(map[bool]string{true: "<-> ", false: "-> "}[i.BothWays], i.To, " ", i.Delay))
}

type stage = Stage[string]

// cases says what each fault has done by the time of Meanwhile, and what the victim's folder holds in the end.
// The folder holds "first" when the fault begins, and Meanwhile writes "later" if the victim is running.
var cases = map[string]struct {
	inject         func(stage)
	during, folder string
}{
	"Kill":               {stage.Kill, "a is down", "first"},
	"Stop":               {stage.Stop, "a is down", "first"},
	"Reboot":             {stage.Reboot, "a is down", "first"},
	"NewAddresses":       {stage.NewAddresses, "a is down", "first"},
	"FalseStarts":        {stage.FalseStarts, "a is down", "first"},
	"RebootInTurn":       {func(s stage) { s.RebootInTurn(s.Lab.Stop) }, "", "later"},
	"Pause":              {stage.Pause, "a is paused", "first"},
	"Stutter":            {stage.Stutter, "a is paused", "first"},
	"StutterEvery":       {func(s stage) { s.StutterEvery(time.Second) }, "a is paused", "first"},
	"Starve":             {stage.Starve, "a is paused", "first"},
	"Flicker":            {stage.Flicker, "a is paused", "first"},
	"SleepThroughOutage": {stage.SleepThroughOutage, "a is paused; b is down; c is down", "first"},
	"Storm":              {func(s stage) { s.Storm(20, true); s.Meanwhile() }, "", "later"},
	"Partition":          {stage.Partition, "[a] <-> [] 0s", "later"},
	"Deafen":             {stage.Deafen, "[] -> [a] 0s", "later"},
	"Mute":               {stage.Mute, "[a] -> [] 0s", "later"},
	"CutOneLink":         {stage.CutOneLink, "[a] <-> [b] 0s", "later"},
	"SlowLinks":          {func(s stage) { s.SlowLinks(time.Second) }, "[a] <-> [] 1s", "later"},
	"WakeDeposed":        {stage.WakeDeposed, "[a] <-> [] 0s", "later"},
	"FillDisks":          {func(s stage) { s.FillDisks(7) }, "a has 7 bytes", "later"},
	"EmptyDisk":          {stage.EmptyDisk, "a is down", ""},
	"WitnessAway":        {func(s stage) { s.WitnessAway(s.Lab.ResetMachines) }, "b is down", "later"},
	"ForgottenMount":     {stage.ForgottenMount, "", "first"},
	"MoveFolder":         {stage.MoveFolder, "", "later"},
	"FallBack":           {stage.FallBack, "[b] <-> [] 0s", "later"},
	"OldDisk":            {stage.OldDisk, "a is down", "first"},
	"OlderDisk":          {stage.OlderDisk, "a is down", "first"},
}

func TestEachFaultStandsDuringMeanwhileAndIsThenHealed(t *testing.T) {
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				synctest.Test(t, func(t *testing.T) {
					s, l := newStage(t, seed)
					during := "Meanwhile never ran"
					s.Meanwhile = func() {
						synctest.Wait()
						if during = l.standing(); !strings.Contains(during, "a is") {
							l.write("a", "later")
						}
						time.Sleep(10 * time.Second)
					}
					c.inject(s)
					if folder, _ := l.read("a"); during != c.during || folder != c.folder || l.standing() != "" {
						t.Errorf("seed %d: had %q, and left %q and a folder with %q", seed, during, l.standing(), folder)
					}
				})
			}
		})
	}
}

func TestEveryFaultHasACase(t *testing.T) {
	for method := range reflect.TypeFor[stage]().Methods() {
		isStep := strings.HasSuffix(method.Name, "Folders") || strings.HasSuffix(method.Name, "Machines")
		if _, tested := cases[method.Name]; !tested && !isStep && method.Name != "FlipBits" {
			t.Errorf("add %s to the cases", method.Name)
		}
	}
}

func TestOldFoldersAndMarksComeBack(t *testing.T) {
	for name, c := range map[string]struct {
		keep, restore func(stage, ...string)
		between, end  string // the folder and the marks
	}{
		"folder":        {stage.SaveFolders, stage.RestoreFolders, "first first", "first later"},
		"left machine":  {stage.LeaveMachines, stage.RestoreMachines, "first ", "first first"},
		"saved machine": {stage.SaveMachines, stage.RestoreMachines, "first first", "first first"},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, l := newStage(t, 1)
			both := func() string { data, marks := l.read("a"); return data + " " + marks }
			c.keep(s, "a")
			between := both()
			l.write("a", "later")
			l.Kill("a")
			c.restore(s, "a")
			if between != c.between || both() != c.end || !l.harmed["a"] {
				t.Errorf("%s: got %q and then %q; the lab was told: %v", name, between, both(), l.harmed["a"])
			}
		})
	}
}

func TestFlipBitsChangesOneBitOfAFile(t *testing.T) {
	s, l := newStage(t, 1)
	l.write("a", "\x01\x00\x00\x00")
	s.FlipBits(".")
	if data, _ := l.read("a"); data[0] == 1 || data[1:] != "\x00\x00\x00" || !l.harmed["a"] || l.standing() != "" {
		t.Errorf("got %q, and %q stands", data, l.standing())
	}
}

func TestEachDamageChangesItsFileAndPassesOverOneThatHasGone(t *testing.T) {
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 0))
	write := func(name, text string) string {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(dir, name)
	}
	others := []string{write("far", "a much longer file"), write("same", "rows"), write("near", "other")}
	for name, damage := range map[string]Damage{
		"any bit": FlipAnyBit, "shorten": Shorten, "remove": Remove, "exchange": ExchangeFor(others),
	} {
		path := write("victim", "rows")
		err := DamageFiles(random, []string{path, filepath.Join(dir, "gone")}, 2, damage)
		after, _ := os.ReadFile(path)
		if err != nil || bytes.Equal(after, []byte("rows")) || name == "exchange" && string(after) != "other" {
			t.Errorf("%s left %q: %v", name, after, err)
		}
	}
}
