package service

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/sys/durable"
)

// keepLedgerPrivate shuts the machine's other users out of a private network's files. A folder that was there before the node,
// as a mounted disk is, may be open to all, and so may what was copied into it.
func (s *service) keepLedgerPrivate() {
	durable.KeepFromOthers()
	s.closeToOthers(s.config.Data)
	s.closeToOthers(s.config.Votes)
	if folder := s.config.Archive.Bucket; folder != "" && !bucket.IsS3(folder) {
		go s.closeBucketToOthers(folder) // its mount may hang
	}
}

// closeBucketToOthers leaves the folder itself alone, since that may hold other people's files too.
func (s *service) closeBucketToOthers(folder string) {
	entries, _ := os.ReadDir(folder) // the archive tells of a bucket that cannot be read
	for _, entry := range entries {
		if archive.ShowsAccounts(entry.Name()) {
			s.closeToOthers(filepath.Join(folder, entry.Name()))
		}
	}
}

func (s *service) closeToOthers(path string) {
	if err := durable.CloseToOthers(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.log.Warn("the network is private, and other users of this machine may be able to read its older files; run chmod o-rwx on this", "path", path, "error", err)
	}
}
