// Package secret reads and writes files that hold keys. Each is readable by its owner alone, and may
// also be encrypted, as an armored age file (age-encryption.org) that age's own tools can open. It
// knows nothing of what the files hold.
package secret

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"filippo.io/age"
	"filippo.io/age/armor"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
)

// Create makes a file, encrypted if there are recipients. It never replaces another: then it fails
// with fs.ErrExist.
func Create(path string, contents []byte, recipients ...age.Recipient) (err error) {
	if len(recipients) > 0 {
		contents, err = encrypt(contents, recipients)
		if err != nil {
			return err
		}
	}
	return durable.CreateSecret(path, contents)
}

func encrypt(contents []byte, recipients []age.Recipient) ([]byte, error) {
	var file bytes.Buffer
	armored := armor.NewWriter(&file)
	writer, err := age.Encrypt(armored, recipients...)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(contents)
	err = errors.Join(err, writer.Close(), armored.Close())
	return file.Bytes(), err
}

// Replace is Create for a file that exists. After a crash it is the old file or the whole new one.
func Replace(path string, contents []byte, recipients ...age.Recipient) error {
	path, err := filepath.EvalSymlinks(path) // or the old file would outlive the link to it
	if err != nil {
		return err
	}
	temporary := path + durable.TemporarySuffix
	_ = os.Remove(temporary) // a crash may have left one; if it stays, Create says so
	if err := Create(temporary, contents, recipients...); err != nil {
		return err
	}
	if user, group, ok := Owner(path); ok && user != os.Geteuid() { // root must not take a key from its service
		if err := os.Chown(temporary, user, group); err != nil {
			return errors.Join(err, os.Remove(temporary))
		}
	}
	if err := os.Rename(temporary, path); err != nil {
		return err
	}
	return durable.SyncDir(vfs.Default, filepath.Dir(path))
}

// Read returns a file's contents, decrypted if need be. It refuses a file that others can read.
func Read(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !isPrivate(path, info.Mode().Perm()) && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("other users can read or change the key file; run: chmod 600 %s", path)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var file io.Reader = bytes.NewReader(data)
	switch {
	case bytes.HasPrefix(data, []byte(armor.Header)):
		file = armor.NewReader(file)
	case !bytes.HasPrefix(data, []byte("age-encryption.org/")):
		return data, nil
	}
	contents, err := decrypt(file, path)
	if err != nil {
		// Not %w: a missing passphrase file must not pass for a missing key, which a caller might make anew.
		return nil, fmt.Errorf("%s is encrypted: %v", path, err) //nolint:errorlint // as above
	}
	return contents, nil
}

// isPrivate also takes a file that this process reads through one of its groups, and cannot write. That is how Kubernetes mounts
// a Secret under fsGroup, where no chmod is possible. A key of the user's own, which a careless umask has opened, is still refused.
func isPrivate(path string, mode fs.FileMode) bool {
	if mode&0o077 != 0o040 {
		return mode&0o077 == 0
	}
	user, group, ok := Owner(path)
	groups, _ := os.Getgroups() // with none, the first group may still fit
	return ok && (user != os.Geteuid() || mode&0o200 == 0) && slices.Contains(append(groups, os.Getegid()), group)
}

func decrypt(file io.Reader, path string) ([]byte, error) {
	plain, err := age.Decrypt(file, unlocker{path})
	if err != nil {
		return nil, err
	}
	return io.ReadAll(plain)
}
