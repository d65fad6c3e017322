package devnet

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// diskFolders are what a node writes: all of its folder but its keys, its
// configuration and the genesis.
var diskFolders = []string{dataFolder, votesFolder}

// diskFiles lists the files on a node's disk, relative to its folder.
func diskFiles(dir string) (files []string, err error) {
	for _, folder := range diskFolders {
		err = errors.Join(err, fs.WalkDir(os.DirFS(dir), folder, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				files = append(files, path)
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		}))
	}
	return files, err
}

// wipeDisk erases a node's disk, and says how many files that was.
func wipeDisk(dir string) (int, error) {
	files, err := diskFiles(dir)
	for _, folder := range diskFolders {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, folder)))
	}
	return len(files), err
}

// copyDisk makes the disk in to equal that in from. A file that is in both
// keeps its inode, as when a whole machine goes back to a snapshot, so that
// nothing shows it to be a copy.
func copyDisk(to, from string) (int, error) {
	wanted, err := diskFiles(from)
	present, presentErr := diskFiles(to)
	err = errors.Join(err, presentErr, removeOthers(to, present, wanted))
	for _, file := range wanted {
		err = errors.Join(err, overwrite(filepath.Join(to, file), filepath.Join(from, file)))
	}
	return len(wanted), err
}

// removeOthers removes the files that are not wanted, and the folders that this empties.
func removeOthers(dir string, present, wanted []string) error {
	for _, file := range present {
		if slices.Contains(wanted, file) {
			continue
		}
		if err := os.Remove(filepath.Join(dir, file)); err != nil {
			return err
		}
		for folder := filepath.Dir(file); folder != "." && os.Remove(filepath.Join(dir, folder)) == nil; {
			folder = filepath.Dir(folder)
		}
	}
	return nil
}

func overwrite(to, from string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}

// corruptDisk damages half of a node's files, rounded up, and says how many.
func corruptDisk(dir string, random *rand.Rand) (int, error) {
	files, err := diskFiles(dir)
	files = slices.DeleteFunc(files, func(file string) bool {
		info, err := os.Stat(filepath.Join(dir, file))
		return err != nil || info.Size() == 0
	})
	random.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	files = files[:(len(files)+1)/2]
	for _, file := range files {
		err = errors.Join(err, corruptFile(filepath.Join(dir, file), random))
	}
	return len(files), err
}

// corruptFile cuts a file short, flips one bit, or garbles a sector.
func corruptFile(path string, random *rand.Rand) error {
	const sectorBytes = 4096
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	offset, length := random.Int64N(size), int64(1)
	switch random.IntN(3) {
	case 0:
		return file.Truncate(offset)
	case 1:
		offset -= offset % sectorBytes
		length = min(sectorBytes, size-offset)
	}
	damaged := make([]byte, length)
	if _, err := file.ReadAt(damaged, offset); err != nil {
		return err
	}
	for i := range damaged {
		damaged[i] ^= 1 << random.IntN(8)
	}
	_, err = file.WriteAt(damaged, offset)
	return err
}
