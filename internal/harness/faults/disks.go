package faults

import (
	"errors"
	"io/fs"
	"os"
	"slices"
)

// FillDisks has each victim's disk claim to have one of these amounts free.
func (s Stage[N]) FillDisks(freeBytes ...int64) {
	for _, n := range s.Victims {
		defer s.Lab.LimitFreeSpace(n, pick(s.Random, freeBytes...))()
	}
	s.meanwhile()
}

// EmptyDisk restarts the victims on empty disks.
func (s Stage[N]) EmptyDisk() { s.whileDown(s.Lab.Kill, s.EraseFolders) }

// OldDisk restarts the victims on copies of their folders from some seconds ago.
func (s Stage[N]) OldDisk() {
	s.SaveFolders(s.Victims...)
	s.wait(1, 10)
	s.whileDown(s.Lab.Kill, s.RestoreFolders)
}

// OlderDisk restarts the victims on the copies that an earlier fault saved, however long ago. If there are none, it
// is OldDisk.
func (s Stage[N]) OlderDisk() {
	if slices.ContainsFunc(s.Victims, s.lacksSavedFolder) {
		s.OldDisk()
		return
	}
	s.whileDown(s.Lab.Kill, s.RestoreFolders)
}

func (s Stage[N]) lacksSavedFolder(n N) bool {
	data, _ := s.Lab.Folders(n)
	_, err := os.Stat(SavedFolder(data))
	return errors.Is(err, fs.ErrNotExist)
}

// WitnessAway lets the victims take writes with only the first of the others, their witness. It then stops them and
// the witness, spoils the victims, and starts them several times. The witness returns after Meanwhile.
// Until then, no running node can be trusted to have those writes.
func (s Stage[N]) WitnessAway(spoil func(...N)) {
	witness, unaware := s.Others[:1], s.Others[1:]
	aware := slices.Concat(s.Victims, witness)
	heal := s.cutBetween(unaware, aware)
	s.wait(3, 5)
	s.Lab.Kill(aware...)
	spoil(s.Victims...)
	heal()
	s.Lab.Start(s.Victims...)
	for range s.Random.IntN(3) { // they must not forget that they have lost data
		s.wait(0, 3)
		s.Lab.Kill(s.Victims...)
		s.Lab.ResetMachines(s.Victims[:s.Random.IntN(2)]...)
		s.Lab.Start(s.Victims...)
	}
	s.meanwhile()
	s.Lab.Start(witness...)
}

// ForgottenMount runs the victims on empty folders for Meanwhile, and then on their own again. Their machines may
// reboot before or after. The others must be less than a majority of every range. Otherwise the empty folders would
// rightly be admitted, and several disks would then come back old.
func (s Stage[N]) ForgottenMount() {
	const unmounted = ".unmounted"
	rebootsFirst := s.halfTheTime()
	s.Lab.Kill(s.Victims...)
	if rebootsFirst {
		s.Lab.ResetMachines(s.Victims...)
	}
	for _, n := range s.Victims {
		data, _ := s.Lab.Folders(n)
		s.check(replace(data+unmounted, data))
	}
	s.Lab.Start(s.Victims...)
	s.meanwhile()
	s.Lab.Kill(s.Victims...)
	for _, n := range s.Victims {
		data, _ := s.Lab.Folders(n)
		s.check(replace(data, data+unmounted))
		if !rebootsFirst {
			s.perhapsReboot(n)
		}
	}
	s.Lab.Start(s.Victims...)
}

// MoveFolder runs the victims on other machines for Meanwhile, and then copies their folders back to the machines
// that they left, which still have their old marks.
func (s Stage[N]) MoveFolder() {
	s.LeaveMachines(s.Victims...)
	s.meanwhile()
	s.Lab.Kill(s.Victims...)
	for _, n := range s.Victims {
		s.Lab.NoteHarmedDisk(n)
		data, marks := s.Lab.Folders(n)
		s.check(errors.Join(replace(marks, marks+left), os.RemoveAll(data+left)))
	}
	s.Lab.Start(s.Victims...)
}

// FallBack moves the victims to other machines, and then starts them on the old ones, whose marks still match the old
// folders. Just before, they take writes without the second of the others. Just after, and for Meanwhile, the first
// of the others is partitioned off, which should be their leader.
func (s Stage[N]) FallBack() {
	leader, absentee := s.Others[:1], s.Others[1:2]
	s.LeaveMachines(s.Victims...)
	s.wait(1, 6)
	heal := s.cutBetween(absentee, nil)
	s.wait(2, 2)
	s.Lab.Kill(s.Victims...)
	s.RestoreMachines(s.Victims...)
	defer s.cutBetween(leader, nil)()
	heal()
	s.Lab.Start(s.Victims...)
	s.meanwhile()
}
