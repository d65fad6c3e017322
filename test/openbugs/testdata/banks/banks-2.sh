#!/usr/bin/env bash
# With a key that takes a second, 32 waiting orders still stop the replicas for good. In the control there are 20.
source "$(dirname "$0")/../lib.sh"
source "$here/common.sh"
small_devnet
start_postgres
count=${COUNT:-32}; control && count=20
for payer in 10 11; do seq $count | sed 's/$/\t10/' | PAYER=$payer $go_service send 2 >/dev/null 2>&1; done
PAYER=10 SIGN_MS=${MS:-1000} replica go $go_service pay && PAYER=11 SIGN_MS=${MS:-1000} replica ts $ts_service pay || no_scene "no payer"
paid() { sql 5432 "SELECT count(*) FILTER (WHERE status = 'confirmed') FROM quillway_orders GROUP BY account ORDER BY account" | xargs; }
for i in $(seq 14); do
  sleep 10; echo "$((i * 10)) s: paid by Go and TypeScript: $(paid); signed: $(sql 5432 'SELECT saved FROM quillway_accounts ORDER BY id' | xargs)"
  [ "$(paid)" = "$count $count" ] && holds "all were paid"
done
cat go.log ts.log
[[ " $(paid) " = *" 0 "* ]] && broken "of $count orders each, Go and TypeScript paid $(paid) in 140 s"
holds "both make progress"
