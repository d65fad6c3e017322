//go:build !release

package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/internal/lab/fault"
)

const faultHelp = `Inject a fault into a running devnet, and return once it has begun. Faults may
overlap. faults.jsonl, in the devnet's folder, records what each really did.

The base chain:
  reorg             depth             a longer fork, with no anchors, replaces the top blocks
  withhold          blocks            the next blocks are hidden, then shown at once
  split_base        split for_ms      shares of the signers see different tips
  late_commit       blocks            commitments land one block late
  halt_base         for_ms            no block comes
  lose_base         VICTIMS tactic for_ms
                                      their base nodes pause, refuse, or strand them at the tip
  break_rpc         depth for_ms      with --base bitcoin: every reply is cut short; given a
                                      depth, from the middle of such a reorg on

The acting producer:
  silence_producer  for_ms            sends heartbeats and mandates, but no blocks
  equivocate        split for_ms      sends each side its own version of every block;
                                      nodes=NAME in place of split names the producer, in a partition
  bad_block         flaw for_ms       proposes an overdraft, bad_signature, bad_root, replay, omit_orphaned,
                                      repeated_ref, late_payment, no_body or fork_window
  bad_stripes       tactic for_ms     makes good blocks, but its stripes equivocate, or it may miscode them,
                                      or starve half of the signers of their parcels, or swamp the heaviest with junk
  censor            account for_ms    leaves out a sender, given by index or address
  hold_up           tactic for_ms     signs nothing false, but tries to stall, squat, throttle, limp or do the least;
                                      or to slow_serve its blocks, one with padding=N more transfers;
                                      weight_share of the signers help it, and with gateway=true a
                                      listed gateway; nodes=NAME,... names other producers to do it
  omit_switch       for_ms            leaves out an approved change of signers or settings

The network:
  partition         split for_ms      producer_side=0|1|all; liars=all lets lying signers reach all;
                                      nodes=NAME,... in place of split cuts those off from the rest,
                                      but for the node that bridge=NAME names
  slow              VICTIMS for_ms    delay_ms and loss_percent disturb what they send;
                                      mbit caps what each receives from its peers
  one_way           VICTIMS tactic for_ms
                                      are unheard by their peers, or deaf to them; the other way works
  forget            VICTIMS           half of their connections to peers carry nothing any more,
                                      and neither end is told

Any node:
  lying_signers     VICTIMS for_ms    vote for everything, and send bad votes and bad relays;
                                      with quiet=true or beside equivocate, they only vote
  mute_signers      VICTIMS for_ms    stay connected, but relay, vote and answer nothing; with
                                      tactic=choosy they relay to some, and with at_seal until the seal is near;
                                      with greedy they fetch each block from its producer, with leech from heavy
                                      signers, and with ambush from those and, a second later, the producer
  meddle            VICTIMS for_ms    delay, drop, trickle, repeat, pad and garble what seed=N says
  kill              VICTIMS for_ms    lose power, and with it unsynced writes
  stop              VICTIMS for_ms    shut down cleanly
  upgrade           VICTIMS           restart as a stand-in for the next release
  roll_back         VICTIMS           restart as this release again
  pause             VICTIMS for_ms    freeze
  starve            VICTIMS for_ms    freeze for stopped_ms in each every_ms; by default 450 in 550
  wipe              VICTIMS for_ms    lose all but keys, configuration and genesis
  corrupt           VICTIMS for_ms    have half their files damaged
  full_disk         VICTIMS for_ms    can write nothing; with warns=true they see no free space
  fill_disk         VICTIMS for_ms    have only free_mib left, by default 0, and whatever they delete
  failed_sync       VICTIMS for_ms    have one sync in four fail, and lose what it was to save
  hung_disk         VICTIMS for_ms    wait in every sync
  slow_disk         VICTIMS for_ms    take delay_ms longer over every sync
  hung_log          VICTIMS for_ms    have nobody read their log
  hung_bucket       VICTIMS for_ms    get no answer from their bucket's folder
  backup            VICTIMS           have their disk copied, for a later restore
  restore           VICTIMS for_ms    go back to that copy, or to one made two blocks earlier;
                                      journal=hidden|visible says whether they can tell

  heal              id                ends that fault; or ends all, and starts nodes that died

split is a list such as 0.5,0.5. VICTIMS are nodes=NAME,... or else role (signer,
producer, gateway, base, region, all), count or weight_share, and pick (heaviest,
lightest, random, region, current). seed repeats a random choice. Without for_ms a fault
lasts until it is healed; wipe, corrupt and restore start their victims at once.`

func newFaultCommand() *cobra.Command {
	var dir string
	var asJSON, wait bool
	command := &cobra.Command{
		Use:   "fault KIND [key=value ...]",
		Short: "Inject a fault into a running devnet",
		Long:  faultHelp,
		Example: `  quillway fault --dir devnet reorg depth=3
  quillway fault --dir devnet kill role=signer weight_share=0.25 pick=heaviest for_ms=10000
  quillway fault --dir devnet partition split=0.5,0.5 producer_side=all for_ms=9000
  quillway fault --dir devnet equivocate for_ms=9000 --wait`,
		Args: cobra.MinimumNArgs(1),
		ValidArgsFunction: func(_ *cobra.Command, args []string, _ string) ([]string, cobra.ShellCompDirective) {
			if len(args) > 0 {
				return nil, cobra.ShellCompDirectiveNoFileComp
			}
			return fault.Kinds(), cobra.ShellCompDirectiveNoFileComp
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			spec, err := fault.Parse(args[0], args[1:]...)
			if err != nil {
				return err
			}
			report, err := fault.Inject(cmd.Context(), dir, spec)
			if err == nil && wait && report.EndedMs == 0 {
				report, err = fault.Await(cmd.Context(), dir, report.ID)
			}
			if err != nil {
				return err
			}
			if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(report)
			}
			describeFault(cmd.OutOrStdout(), report)
			return nil
		},
	}
	command.Flags().StringVar(&dir, "dir", "", "the devnet's `folder`")
	command.Flags().BoolVar(&asJSON, "json", false, "print the report as JSON")
	command.Flags().BoolVar(&wait, "wait", false, "return when the fault has ended, with all that it did")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}

func describeFault(out io.Writer, report fault.Report) {
	if report.ID != 0 {
		fmt.Fprintf(out, "fault %d, %s: ", report.ID, report.Spec.Kind)
	}
	fmt.Fprintln(out, report.Summary)
	for _, what := range slices.Sorted(maps.Keys(report.Counts)) {
		fmt.Fprintf(out, "  %s: %d\n", what, report.Counts[what])
	}
}
