#!/usr/bin/env bash
# A signer that nobody can dial counts as ready at every signer's doctor, so the documented rolling restart stops payments.
source "$(dirname "$0")/../lib.sh"
source "$here/net.sh"

found
start_all
# s4 moves to a new machine, by "A lost disk". The slip: that machine's firewall is still shut. It can dial out.
crash s4
rm -r s4/data s4/votes
control || nft 'add table ip wall; add chain ip wall in { type filter hook input priority 0; }; add rule ip wall in tcp dport 7104 drop' || no_scene "no firewall"
start s4
within 60 well s4 || { control && no_scene "s4 did not come back"; holds "the doctor of s4 fails"; }
sleep 10

# Step 1 of the rolling restart: "The ready weight, less this signer's, must be over 70%."
doctor s4
doctor s1
[ "$(doctor s1 --json | jq .ready_weight)" = 400 ] || holds "the doctor of s1 shows no margin"
stop s1 # a restart, or a new disk, takes a while with many accounts
"$q" send alice 100 --from treasury --timeout 40s >send.log 2>&1 && holds "payments go on while s1 restarts"
broken "both doctors said that nobody is missing, and nobody can pay while s1 is away: $(head -n 1 send.log)"
