package drill_test

import (
	"github.com/tallyport/quillway/internal/cli"
	"github.com/tallyport/quillway/internal/lab/drill"
)

func init() { drill.InProcess = cli.Run }
