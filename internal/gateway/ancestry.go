package gateway

import "github.com/tallyport/quillway/client/api"

type blockPathInput struct {
	SeenParam
	Height uint64 `path:"height" doc:"Of the block."`
	To     uint64 `query:"to" required:"true" doc:"The height of a later block."`
}

// blockPath is served whether or not the gateway is current, since a path never changes and its reader checks it.
func (req *request) blockPath(in *blockPathInput) (reply api.BlockPath, err error) {
	if in.To <= in.Height {
		return reply, malformed("to must be above %d, since a block's history has only earlier blocks", in.Height)
	}
	s, err := req.reach(req.seen.merge(token{height: in.To}))
	if err != nil {
		return reply, err
	}
	if in.To > s.shownHeight() {
		return reply, errHalted
	}
	path, err := req.history.HistoryPathFromAnyone(in.Height, in.To)
	reply.Path = make([]string, len(path))
	for i, hash := range path {
		reply.Path[i] = hash.String()
	}
	return reply, err
}
