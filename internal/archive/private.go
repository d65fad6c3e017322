package archive

import (
	"slices"
	"strings"
)

// ShowsAccounts reports whether a name at the top of a bucket is that of an object or a folder which a private network keeps from strangers.
func ShowsAccounts(name string) bool {
	folders := []string{"segments", tailFolder, snapshotsFolder, indexesFolder, tableFolder, sparesFolder, rivalsFolder, guestsFolder}
	return slices.Contains(folders, name) || strings.HasPrefix(name, balancesObject)
}
