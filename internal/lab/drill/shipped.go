package drill

import (
	"math"

	"github.com/tallyport/quillway/internal/lab/load"
)

func init() {
	register(&Drill{
		Name: "shipped-clients", About: "People and services pay through the Go client, while a gateway dies, a gateway is cut off, and the producer falls silent",
		Script: shippedClients,
		Tune: func(config *Config) {
			config.Load.Shipped = load.Shipped{On: true, NewShare: 0.2, OwnKeys: true}
			config.Load.Traffic.SingleShare = 0.5
		},
	})
}

func shippedClients(r *Run) {
	r.Prove(r.Network.Gateways > 1, "wallets need another gateway to turn to; give --gateways 2")
	r.Scene("calm", Unnoticed, func() { r.AwaitBlocks(2) })
	for _, scene := range [][2]string{{"a gateway dies", "kill nodes=gateway-0"}, {"a gateway is cut off", "partition nodes=gateway-1"}} {
		r.Scene(scene[0], GatewayLost, func() {
			lost := r.Inject("%s", scene[1])
			r.AwaitBlocks(3)
			r.Heal(lost)
			for _, gateway := range r.Net.Manifest().Gateways {
				r.Await("every gateway to be ready", func() bool { return r.ready(gateway) })
			}
		})
	}
	r.Scene("the producer falls silent", HandOff, func() {
		silence := r.Inject("silence_producer")
		r.AwaitHandOff(silence.Victims[0])
		r.Heal(silence)
	})
	// Each failed request adds to these, so they are a little above 1 and 2. A new wallet also asks each gateway, once, for newer signers.
	proven, fresh := r.Figure("requests_of_a_proven_wallet", 0, "", 1.5), r.Figure("requests_of_a_new_wallet", 0, "", 2.6)
	surveys := r.Figure("surveys_of_a_new_wallet", 0, "", float64(r.Network.Gateways))
	r.later = append(r.later, func(result *load.Result) {
		group := result.Groups[load.GroupNew]
		proven.Value, fresh.Value, surveys.Value = result.Groups[load.GroupProven].RequestsEach, math.Round(100*(group.RequestsEach-group.SurveysEach))/100, group.SurveysEach
	})
}
