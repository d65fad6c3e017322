package once

// mostLeadMillis bounds how much longer a fast clock can make a payment last, while nothing shows that it is fast.
const mostLeadMillis = 24 * 60 * 60 * 1000

// A Reading is two opinions of the date at one moment, in Unix milliseconds.
type Reading struct {
	// ChainMillis is a proven block's date, and the time since that proof came. The chain's date is no earlier.
	ChainMillis  int64 `json:"chain_ms"`
	DeviceMillis int64 `json:"device_ms"`
	// IsSure says that ChainMillis rests on a block that was shown to be the newest.
	IsSure bool `json:"is_sure"`
	// SlackMillis is how old the newest block may be while all is well.
	SlackMillis int64 `json:"slack_ms"`
}

// Millis is the date from which a deadline counts. The device's clock may only make up for the age of the block. If it is further
// ahead than that explains, a payment would outlast the time that it was given.
func (r Reading) Millis() int64 {
	lead := max(r.DeviceMillis-r.ChainMillis, 0)
	if r.IsSure && lead > r.SlackMillis {
		return r.ChainMillis
	}
	return r.ChainMillis + min(lead, mostLeadMillis)
}

// YieldsTo reports whether a newly proven block's date should replace ChainMillis. Dates that have run ahead stand still, so the
// newest block's may take it back. But once the two clocks agree, an old date shows only that the chain has stalled.
func (r Reading) YieldsTo(dateMillis int64, isNewest bool) bool {
	lead := r.DeviceMillis - r.ChainMillis
	return dateMillis > r.ChainMillis || isNewest && (lead < 0 || lead > r.SlackMillis)
}
