#!/usr/bin/env bash
# After a restore from before a Skip of a cursor that had begun, a running Receive credits what was skipped.
source "$(dirname "$0")/../lib.sh"
source "$here/common.sh"
small_devnet
start_postgres
service=$go_service; [ -z "${TS:-}" ] || service=$ts_service
backup() { "$pg_bin/pg_dump" -Fc "$DATABASE_URL" >backup; }
replica trial $service receive
pay dev:2 1; within 30 is 5432 "SELECT sum(amount) FROM credits" 1 || no_scene "nothing was credited"; kill $replica_pid
pay dev:2 5000; sql 5432 "INSERT INTO credits VALUES ('by hand', 5000)"
control || backup
$go_service skip || no_scene "no skip"
control && backup
replica receive $service receive
pay dev:2 100; within 30 is 5432 "SELECT sum(amount) FROM credits" 5101 || no_scene "nothing was credited"
"$pg_bin/pg_restore" --clean -1 -d "$DATABASE_URL" backup || no_scene "no restore"
pay dev:2 7; within 30 is 5432 "SELECT count(*) FROM credits WHERE amount = 7" 1
sum=$(sql 5432 "SELECT sum(amount) FROM credits")
((sum <= 5108)) || broken "deposits of 5108 were credited as $sum"
holds "$sum was credited"
