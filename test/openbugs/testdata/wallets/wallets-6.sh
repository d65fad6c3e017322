#!/usr/bin/env bash
# After the upgrade, a whole store with one old payment in a hole cannot finish its payout, and the `reconcile` that it asks for cancels the payout without a word.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
source /work/shared/bugs/clients/wallets.sh
old=/work/team/quillway-72e50e95; [ -x $old ] || { build_release 72e50e95; old=$scratch/72e50e95; }
rules=(); [[ $(q devnet --help) == *--rule-version* ]] && rules=(--rule-version 2) # which the old program knows
start_devnet "${rules[@]}" --money --signers 4 --producers 2 --accounts 300 --history-window 1MiB --block-interval 100ms --base-interval 1s
for_clients; judge=$(net 'gateways[1]') GATEWAYS=$(net 'gateways[0]'); cd "$scratch"
within 90 is_past 64 || no_scene "no blocks"
segment=$(quillway=$old segment_of_payment dev:5)
control || lose_history "$segment" with-segment
within 90 is_ready && $old send dev:6 1.00 --from dev:3 --ref later >log 2>&1 || no_scene "the old program cannot pay: $(tail -n 1 log)"
python3 "$here/late.py" 8443 "$GATEWAYS" &
within 20 curl -fso /dev/null http://127.0.0.1:8443/healthz || no_scene "no proxy"
{ echo to,amount,ref; seq 20 | sed "s/.*/$(q keys show dev:9),1.00,wage-&/"; } >pay.csv
payout=(send --csv pay.csv --from dev:3 --ref jan) opening=$(cents dev:9)
$old "${payout[@]}" --gateways http://127.0.0.1:8443 --genesis "$GENESIS" --timeout 3s >log 2>&1
(($? == 2)) || no_scene "the payout is not pending: $(tail -n 1 log)"

if ! q "${payout[@]}" --timeout 30s >log 2>&1; then
  tail -n 4 log
  q reconcile --from dev:3 --accept "$(q reconcile --from dev:3 --json | jq .accept)"; echo "reconcile exits with $?"
  q "${payout[@]}" --timeout 30s 2>&1 | tail -n 5
fi
got=$(($(cents dev:9) - opening))
((got == 2000)) || broken "the store lacked nothing, and its payout of 2000 paid $got"
holds "the payout was finished"
