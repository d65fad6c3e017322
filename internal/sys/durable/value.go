package durable

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/tallyport/quillway/internal/sys/vfs"
	"github.com/tallyport/quillway/ledger/codec"
)

// ErrDamaged says that a file is not as Save left it.
var ErrDamaged = errors.New("is damaged")

// Save replaces a small file with the SHA-256 of a value's encoding, and then the encoding.
func Save(disk vfs.FS, path string, v codec.Value) error {
	body := codec.Encode(v)
	sum := sha256.Sum256(body)
	if err := WriteFile(disk, path, append(sum[:], body...)); err != nil {
		return fmt.Errorf("save %s (check the disk, then restart): %w", path, err)
	}
	return nil
}

// Load reads what Save wrote, unless it is over maxBytes. If it fails, it leaves v as it is.
func Load[T any, P codec.Pointer[T]](disk vfs.FS, path string, maxBytes int64, v *T) error {
	file, err := disk.Open(path)
	if err != nil {
		return err
	}
	contents, err := io.ReadAll(io.LimitReader(file, maxBytes))
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	var read T
	body := contents[min(sha256.Size, len(contents)):]
	if sum := sha256.Sum256(body); !bytes.HasPrefix(contents, sum[:]) || codec.Decode(body, P(&read)) != nil {
		return fmt.Errorf("%s %w", path, ErrDamaged)
	}
	*v = read
	return nil
}
