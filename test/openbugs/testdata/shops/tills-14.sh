#!/usr/bin/env bash
# A dump that was made under 72e50e95 is loaded. An order that was rejected after it is paid unasked.
source "$(dirname "$0")/../lib.sh"
source "$here/common.sh"
old_service
small_devnet
start_postgres
service=$go_service; [ -z "${TS:-}" ] || service=$ts_service
first=$old_service; control && first=$service
sql 5432 "CREATE DATABASE shop"; export DATABASE_URL=$(url 5432 shop)
order() { printf 'big\t%s\n' $((opening + 1000)) | "${@:2}" send $1; }
order 1 $first; "$pg_bin/pg_dump" "$DATABASE_URL" >backup.sql # the backup before the upgrade
replica pay $service pay || no_scene "no payer"
order 30 $service | grep rejected || no_scene "it was not rejected"
kill $replica_pid
"$quillway" send dev:1 5000 --from dev:9 >/dev/null || no_scene "no funds"
sql 5432 "DROP DATABASE shop WITH (FORCE)"; sql 5432 "CREATE DATABASE shop"
"$pg_bin/psql" -Xq -v ON_ERROR_STOP=1 "$DATABASE_URL" <backup.sql >/dev/null || no_scene "no restore"
replica again $service pay || no_scene "no payer after the restore"; sleep 8
(($(gained 2) == 0)) || broken "the order was told as rejected, and the shop gained $(gained 2)"
holds "the shop gained nothing"
