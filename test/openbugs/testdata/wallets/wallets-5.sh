#!/usr/bin/env bash
# proofs-4 is still there for fillers: with an old proof, a gateway has `cancel` pay a fee that has been lowered.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
late=$here/late.py here=/work/shared/bugs/proofs
source "$here/proofs.sh"
start_net --money
start_liar old
python3 "$late" 8443 "$first" &
change --currency USD,min-fee=5.00
at "$liar" balance dev:1 >/dev/null || no_scene "no balance"
# The payment is signed with a cache of its own, so that the wallet has seen no later block than the liar's.
XDG_CACHE_HOME=$scratch/cache at http://127.0.0.1:8443 send dev:2 1.00 --from dev:1 --ref wrong --timeout 3s --json >sent.json 2>log
(($? == 2)) || no_scene "the payment is not pending: $(tail -n 1 log)"
change --currency USD,min-fee=0.01
sleep 35
lie
before=$(elsewhere cents dev:1)
at "$liar" balance dev:1 --timeout 3s >/dev/null 2>&1; echo "balance exits with $?"
at "$liar" cancel "$(jq -r .id sent.json)" --from dev:1 --timeout 15s
spent=$((before - $(elsewhere cents dev:1)))
control && ((spent == 0)) && no_scene "nothing was cancelled"
((spent <= 1)) || broken "the least fee is 1 cent, and cancelling cost $spent"
holds "cancelling cost $spent"
