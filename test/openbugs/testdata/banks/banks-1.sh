#!/usr/bin/env bash
# In a database that publishes all its tables, as for change capture, the released tables cannot be upgraded, so no new replica starts.
source "$(dirname "$0")/../lib.sh"
source "$here/common.sh"
old_service
small_devnet
start_postgres
sql 5432 "ALTER SYSTEM SET wal_level = logical" && pg_ctl 5432 restart
control || sql 5432 "CREATE PUBLICATION dbz_publication FOR ALL TABLES"
replica old $old_service pay || no_scene "the released payer did not start"
[ "$(printf 'first\t10\n' | $old_service send 60 | cut -f2)" = confirmed ] || no_scene "the release does not work here"
kill $replica_pid
printf 'open\t250\n' | $old_service send 2
replica go $go_service pay || replica ts $ts_service pay || broken "the release paid here, but no new replica opens, and an order stays open: $(tail -n 1 go.log)"
printf 'first\t10\nopen\t250\n' | $go_service send 60
(($(gained 2) == 260)) || broken "the shop gained $(gained 2), not 260"
holds "the tables were upgraded, and the open order was paid once"
