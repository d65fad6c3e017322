#!/usr/bin/env bash
# A forced change takes effect though nobody can dial the new signers, and then nobody can pay, or undo it.
source "$(dirname "$0")/../lib.sh"
source "$here/net.sh"

found
start_all
for n in s5 s6; do make_node $n && cp network/genesis.json $n; done
# The slip: the new machines' firewall is still shut. They can dial out.
control || nft 'add table ip wall; add chain ip wall in { type filter hook input priority 0; }; add rule ip wall in tcp dport { 7105, 7106 } drop' || no_scene "no firewall"
start s5 s6
within 30 reaches s5 1 && within 30 reaches s6 1 || no_scene "the new signers do not follow the chain"
propose rotate --replace s3=s5/signer.json --replace s4=s6/signer.json || no_scene "the proposal failed"
"$q" send alice 100 --from treasury --ref before --timeout 30s >/dev/null 2>&1 || no_scene "payments do not work"

# "Run it where it can reach them, or skip the check with --force. Even a forced change waits until the present signers find the new ones ready."
submit rotate --force --timeout 20s
sleep 45 # members that have moved are found after 30 s
"$q" send alice 100 --from treasury --ref after --timeout 30s >after.log 2>&1 && holds "payments go on"
doctor g1
"$q" signers propose --replace s5=s3/signer.json --replace s6=s4/signer.json --out back.json --timeout 10s >back.log 2>&1
echo "a proposal to go back: exit status $?: $(tail -n 1 back.log)"
broken "75 s after the change nobody can pay: $(head -n 1 after.log)"
