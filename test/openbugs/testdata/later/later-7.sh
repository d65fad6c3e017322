#!/bin/bash
# With no fee limit, a pocket's first hold that a rise of the fee has overtaken still strands all later payments, with no error.
. "$(dirname "$0")/../lib.sh"
. "$here/wallets.sh"
start_net --min-fee 1 --reserve 100
python3 "$here/noposts.py" 8098 "$GATEWAYS" &
within 20 curl -sf http://127.0.0.1:8098/readyz || no_scene "no proxy"
kind=hold.; ! control || kind=plain-
GATEWAYS=http://127.0.0.1:8098 open_wallet go "$scratch/go.jsonl" 1
send go 5000 ${kind}1:20:500 # it is signed, and lost on its way
[[ $reply == pending* ]] || no_scene "the first order gave: $reply"
close_wallet go
change_settings --min-fee 2
open_wallet go "$scratch/go.jsonl" 1
for ref in later later-still; do
  send go 20000 $ref:20:1
  [[ $reply == pending* ]] || holds "a later payment is paid, or refused with a reason"
done
broken "payments at the new fee are neither paid nor refused: $reply"
