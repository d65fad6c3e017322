#!/usr/bin/env bash
# A replay sends an earlier holder's deposit to its url, which is long gone, and then no deposit of the present holder is ever told.
source "$(dirname "$0")/../lib.sh"
source "$here/net.sh"
source "$here/hooks.sh"

start_shop
python3 "$here/endpoint.py" 8098 hooks.jsonl & pid[first]=$!
list "$address,ana,http://127.0.0.1:8098/first" --create
start_notify
pay "$address" 250
within 30 told 250 || no_scene "ana's deposit was not told"
sleep 3
list "$address,bo,$hooks/second" || no_scene "the change was refused"
control || crash first # ana's shop has had all that it was owed, and closes
sleep 62               # the guide's rest
pay "$address" 17
within 30 told 17 || no_scene "bo's first deposit was not told"

stop notify
start_notify --from 1 # a replay, as after the firm's database was restored
pay "$address" 18
within 75 told 18 '.data.ref == "bo"' && holds "$(seen)"
broken "bo's endpoint is up, and his confirmed deposit of 18 is not told. Told: $(seen)"
