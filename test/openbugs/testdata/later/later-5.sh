#!/usr/bin/env bash
# If the editor that removes a damaged last line leaves no line end, the wallet still erases the whole lines of its last payout, in silence.
source "$(dirname "$0")/../lib.sh"
source "$here/firm.sh"
scene
{ echo to,amount,ref; for i in 1 2 3 4 5; do echo "$(q keys show dev:$((30 + i))),100.00,wage-$i"; done; } >pay.csv
q send dev:6 1.00 --from firm --ref first >/dev/null && q send --csv pay.csv --from firm --ref jan >/dev/null || no_scene "the payout failed"
store=$(grep -rl wage-1 --include='*.jsonl' wallet)
sed -i '$ s/"transfer":"../"transfer":"zz/' "$store"
[[ $(q reconcile --from firm 2>&1) == *damaged* ]] || no_scene "the damage was not noticed"
sed -i '$ d' "$store" # send.md: "then remove the damaged lines"
control || truncate -s -1 "$store" # the line went with the line end before it
whole=$(grep -c wage- "$store")
q reconcile --from firm # "without --accept, nothing changes"
left=$(grep -c wage- "$store")
((left == whole)) || broken "$whole whole lines held confirmed wages, and after the store was opened $left are left"
holds "the whole lines are kept"
