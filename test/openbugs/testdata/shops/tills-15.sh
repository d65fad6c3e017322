#!/usr/bin/env bash
# A dump is loaded as data into the emptied tables. An order that was rejected after it is paid unasked.
source "$(dirname "$0")/../lib.sh"
source "$here/refound.sh"
start_postgres
service=$go_service; [ -z "${TS:-}" ] || service=$ts_service
backup() { "$pg_bin/pg_dump" -Fc "$DATABASE_URL" >backup; }
printf 'wage\t1100000\n' | $service send 1 # placed while no payer runs
backup
replica pay $service pay || no_scene "no payer"
printf 'wage\t1100000\n' | $service send 30 | grep rejected || no_scene "the wage was not rejected"
"$q" send dev:1 900000 --amounts smallest --from dev:3 >/dev/null || no_scene "no funds"
kill $replica_pid
how=--clean
control || { how=--data-only; sql 5432 "TRUNCATE credits, quillway_accounts, quillway_orders, quillway_transfers, quillway_cursors"; }
"$pg_bin/pg_restore" $how -d "$DATABASE_URL" backup || no_scene "no restore"
replica again $service pay; sleep 8
got=$(balance dev:2)
[[ $got == 1100000 ]] && broken "the shop has $got from an order that was told as rejected"
holds "the shop has nothing"
